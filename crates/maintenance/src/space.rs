//! Measurement of a volume's referenced and stored bytes.

use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_blockmap::map::read_segment_table;
use snapdisk_format::ObjectId;
use snapdisk_format::keys::{get_object_key, get_segment_prefix};
use snapdisk_format::manifest::Manifest;
use snapdisk_model::SpaceUsage;
use snapdisk_records::{ObjectError, read_manifest};
use snapdisk_store::Store;

use crate::Maintainer;

const MAX_CONCURRENT_LISTINGS: usize = 32;

impl Maintainer {
    /// Measures the volume as of `manifest` or, if that one's root has been collected, a later one.
    pub async fn measure_space(&self, manifest: &Manifest) -> Result<SpaceUsage, ObjectError> {
        let read_head_table = async {
            let mut root = manifest.root.clone();
            loop {
                let result = read_segment_table(&self.object_cache, &root).await;
                if !matches!(result, Err(ObjectError::Missing { .. })) {
                    return result;
                }
                let current_root = read_manifest(&self.store, manifest.id).await?.value.root;
                if current_root == root {
                    return result;
                }
                root = current_root;
            }
        };
        let prefix = get_segment_prefix(manifest.id);
        let list_first_page = async { Ok(self.store.list_page(&prefix, None).await?) };
        let (table, first_page) = futures::try_join!(read_head_table, list_first_page)?;
        let mut stored_bytes = first_page.objects.iter().map(|object| object.size_bytes).sum();
        if first_page.is_truncated {
            let start = first_page.objects.last().map_or(&prefix, |last| &last.key);
            // The referenced segments divide the other keys into ranges of about one page.
            let step = (first_page.objects.len() * 3 / 4).max(1);
            let own_segments = table.keys().filter(|segment| segment.volume == manifest.id);
            let keys = own_segments.step_by(step).map(|&id| get_object_key(ObjectId::Segment(id)));
            let starts: Vec<_> =
                [start.clone()].into_iter().chain(keys.filter(|key| key > start)).collect();
            let sum_range = |index: usize| {
                sum_object_sizes(&self.store, &prefix, starts[index].clone(), starts.get(index + 1))
            };
            let sums =
                stream::iter(0..starts.len()).map(sum_range).buffered(MAX_CONCURRENT_LISTINGS);
            stored_bytes += sums.try_collect::<Vec<_>>().await?.iter().sum::<u64>();
        }
        let inherited = table.iter().filter(|(segment, _)| segment.volume != manifest.id);
        Ok(SpaceUsage {
            referenced_bytes: table.values().sum(),
            inherited_bytes: inherited.map(|(_, live_bytes)| live_bytes).sum(),
            stored_bytes,
        })
    }
}

/// Returns the total size of the objects after the key `cursor`, up to and including `last_key`.
async fn sum_object_sizes(
    store: &Store,
    prefix: &str,
    mut cursor: String,
    last_key: Option<&String>,
) -> Result<u64, ObjectError> {
    let mut total_bytes = 0;
    loop {
        let page = store.list_page(prefix, Some(&cursor)).await?;
        for object in page.objects {
            if last_key.is_some_and(|last_key| object.key > *last_key) {
                return Ok(total_bytes);
            }
            (cursor, total_bytes) = (object.key, total_bytes + object.size_bytes);
        }
        if !page.is_truncated {
            return Ok(total_bytes);
        }
    }
}
