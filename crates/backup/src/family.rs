//! Orders volumes so that each fork follows the volume whose blocks it shares.

use std::collections::{BTreeMap, BTreeSet};

use snapdisk_format::VolumeId;

/// Returns the `selected` volumes and those of their ancestors that two of them share, by depth.
pub(crate) fn plan_levels(
    selected: &BTreeSet<VolumeId>,
    get_parent: impl Fn(VolumeId) -> Option<VolumeId>,
) -> Vec<Vec<VolumeId>> {
    let mut children = BTreeMap::<VolumeId, Vec<VolumeId>>::new();
    let (mut visited, mut level) = (BTreeSet::new(), Vec::new());
    for mut volume in selected.iter().copied() {
        while visited.insert(volume) {
            let Some(parent) = get_parent(volume) else {
                level.push(volume);
                break;
            };
            children.entry(parent).or_default().push(volume);
            volume = parent;
        }
    }
    for top in &mut level {
        while let (false, Some(&[child])) =
            (selected.contains(top), children.get(top).map(Vec::as_slice))
        {
            *top = child;
        }
    }
    let mut levels = Vec::new();
    while !level.is_empty() {
        let next = level.iter().filter_map(|volume| children.remove(volume)).flatten().collect();
        levels.push(std::mem::replace(&mut level, next));
    }
    levels
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_shared_ancestors_are_added() {
        // The parent of volume n is n / 2.
        let plan = |selected: &[u64]| -> Vec<Vec<u64>> {
            let selected = selected.iter().copied().map(VolumeId).collect();
            let levels = plan_levels(&selected, |id| (id.0 > 1).then_some(VolumeId(id.0 / 2)));
            levels.iter().map(|level| level.iter().map(|id| id.0).collect()).collect()
        };
        assert_eq!(plan(&[9]), [[9]]);
        assert_eq!(plan(&[8, 9]), [vec![4], vec![8, 9]]);
        assert_eq!(plan(&[5, 8]), [vec![2], vec![5, 4], vec![8]]);
        assert_eq!(plan(&[1, 4]), [[1], [2], [4]]);
    }
}
