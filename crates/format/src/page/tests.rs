use proptest::collection::{btree_map, vec};
use proptest::prelude::*;

use super::*;
use crate::root::RootPage;
use crate::{Epoch, VolumeId};

fn create_segment(volume: u64, epoch: u64, sequence: u64) -> SegmentId {
    let position = SegmentPosition { epoch: Epoch(epoch), sequence };
    SegmentId { volume: VolumeId(volume), position }
}

fn generate_segment() -> impl Strategy<Value = SegmentId> {
    (0..2_u64, 0..2_u64, 0..300_u64).prop_map(|(a, b, c)| create_segment(a, b, c))
}

fn store_page(page: &impl Page) -> (Vec<u8>, Location) {
    let mut builder = ObjectBuilder::new(ObjectId::Segment(create_segment(7, 1, 2)), 0, false);
    let location = page.append_to(&mut builder);
    (builder.finish()[location.offset as usize..].to_vec(), location)
}

fn create_sequential_page() -> MapPage {
    let object = ObjectId::Segment(create_segment(u64::MAX, 1, 1));
    let slots = (0..=255)
        .map(|slot| (slot, Location { object, offset: 16 + u32::from(slot) * 2000, length: 2000 }));
    MapPage::new(&slots.collect::<Vec<_>>())
}

#[test]
fn sequential_leaf_is_stored_as_one_run() {
    let page = create_sequential_page();
    let (bytes, location) = store_page(&page);
    assert!(bytes.len() < 2 * 256 + 48, "length {}", bytes.len());
    assert_eq!(MapPage::decode(&bytes, location), Ok(page));
}

#[test]
fn page_from_another_offset_or_segment_is_rejected() {
    let (bytes, location) = store_page(&create_sequential_page());
    let object = ObjectId::Segment(create_segment(7, 1, 3));
    for location in [Location { offset: 17, ..location }, Location { object, ..location }] {
        assert_eq!(MapPage::decode(&bytes, location), Err(DecodeError::ChecksumMismatch));
    }
}

#[test]
fn map_page_with_unordered_segments_is_refused() {
    let segments = SegmentList(vec![(create_segment(1, 1, 9), vec![2, 1])]);
    let encoded = EncodedMapPage { segments, runs: Vec::new(), lengths: Vec::new() };
    assert_eq!(MapPage::try_from(encoded), Err("segments are out of order"));
}

fn generate_location() -> impl Strategy<Value = Location> {
    (generate_segment(), 0..4_u32, 1..3_u32).prop_map(|(segment, offset, length)| Location {
        object: ObjectId::Segment(segment),
        offset,
        length,
    })
}

proptest! {
    #[test]
    fn replaced_slots_equal_a_new_page_and_are_its_differences(
        mut slots in btree_map(any::<u8>(), generate_location(), 0..256),
        updates in btree_map(any::<u8>(), proptest::option::of(generate_location()), 0..100),
    ) {
        let old = MapPage::new(&Vec::from_iter(slots.clone()));
        let mut expected = Vec::new();
        for (&slot, &new) in &updates {
            let old = slots.remove(&slot);
            slots.extend(new.map(|location| (slot, location)));
            expected.extend((old != new).then_some((slot, [old, new])));
        }
        let new = old.replace_slots(&Vec::from_iter(updates.into_iter().rev()));
        prop_assert_eq!(&new, &MapPage::new(&Vec::from_iter(slots)));
        let mut differences = Vec::new();
        old.visit_differences(&new, |slot, locations| differences.push((slot, locations)));
        prop_assert_eq!(differences, expected);
    }

    #[test]
    fn map_page_round_trips(
        slots in btree_map(any::<u8>(), generate_location(), 0..256)
    ) {
        let slots: Vec<_> = slots.into_iter().collect();
        let (bytes, location) = store_page(&MapPage::new(&slots));
        let decoded = MapPage::decode(&bytes, location).unwrap();
        prop_assert_eq!(decoded.iterate().collect::<Vec<_>>(), slots.clone());
        for slot in 0..=255 {
            let expected = slots.iter().find(|entry| entry.0 == slot).map(|entry| entry.1);
            prop_assert_eq!(decoded.get_location(slot), expected);
        }
    }

    #[test]
    fn table_page_round_trips(entries in btree_map(generate_segment(), any::<u64>(), 0..100)) {
        let page = TablePage(entries.into_iter().collect());
        let (bytes, location) = store_page(&page);
        prop_assert_eq!(TablePage::decode(&bytes, location), Ok(page));
    }

    #[test]
    fn accepted_arbitrary_body_has_ascending_slots(body in vec(0..4_u8, 0..40)) {
        let map_page = postcard::from_bytes::<MapPage>(&body).ok().map(std::sync::Arc::new);
        let top_page = postcard::from_bytes::<RootPage>(&body).ok().map(|root| root.top_page);
        for page in map_page.into_iter().chain(top_page) {
            prop_assert!(page.iterate().is_sorted_by(|left, right| left.0 < right.0));
        }
    }
}
