use std::collections::{BTreeMap, BTreeSet};

use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::page::get_segment;
use snapdisk_format::root::Root;
use snapdisk_format::{BLOCK_SIZE, EntryNumber, LogId, ObjectId, SegmentId, keys};
use snapdisk_sim_runtime::{Random, Simulation};

use super::*;
use crate::object_cache::fixture::{Fixture, VOLUME, create_content, create_raw_change};
use crate::object_cache::{ObjectCache, ObjectCacheConfig};

/// The version of each mapped block.
type Model = BTreeMap<u64, u64>;

async fn list_items(object_cache: &ObjectCache, root: &Root) -> BTreeSet<MapItem> {
    let mut items = BTreeSet::new();
    walk_root(object_cache, root, |item| assert!(items.insert(item), "{item:?}")).await.unwrap();
    items
}

fn draw_config(random: &Random) -> ObjectCacheConfig {
    ObjectCacheConfig {
        memory_cache_bytes: random.pick_item(&[0, 64 << 10, 16 << 20]),
        segment_bytes: random.pick_item(&[1, 300, 1 << 20]),
        page_slot_bits: random.pick_item(&[1, 2, 3, 8]),
        table_page_entry_count: random.pick_item(&[1, 3, 8, 512]),
        ..ObjectCacheConfig::default()
    }
}

/// Draws changes of every kind below `end_block`, and applies them to `model`.
async fn draw_changes(
    fixture: &Fixture,
    random: &Random,
    model: &mut Model,
    version: u64,
    end_block: u64,
) -> Vec<Change> {
    let log_entry = ObjectId::LogEntry { log: LogId(1), number: EntryNumber(version) };
    let bulk_segment = ObjectId::Segment(fixture.allocate_segment());
    let mut builders = [log_entry, bulk_segment].map(|object| ObjectBuilder::new(object, 0, true));
    let (mut changes, mut block) = (Vec::new(), random.draw_number(0..=end_block / 8));
    while block < end_block {
        let mut blocks = block..block + 1;
        let index = BlockIndex(block);
        let mut new_version = version;
        let content = create_content(blocks.clone(), version);
        changes.push(match random.draw_index(10) {
            0 => Change::Copy { block: index, location: builders[0].append_block(index, &content) },
            1 => Change::Reference {
                block: index,
                location: builders[1].append_block(index, &content),
            },
            2 => {
                let max_length = random.pick_item(&[3, 20, 20, 2 * end_block]);
                (blocks.end, new_version) = (block + random.draw_number(0..=max_length), 0);
                Change::Zero(index..BlockIndex(blocks.end))
            }
            kind => {
                blocks.end += random.draw_number(0..=8);
                new_version *= u64::from(kind != 3);
                create_raw_change(blocks.clone(), new_version)
            }
        });
        model.retain(|block, _| !blocks.contains(block));
        if new_version > 0 {
            model.extend(blocks.clone().map(|block| (block, new_version)));
        }
        block = blocks.end + random.draw_number(0..=random.pick_item(&[0, 4, end_block / 2]));
    }
    for builder in builders {
        let key = keys::get_object_key(builder.get_object());
        fixture.store.create_immutable(&key, builder.finish()).await.unwrap();
    }
    changes
}

async fn check_content(object_cache: &ObjectCache, random: &Random, root: &Root, model: &Model) {
    assert_eq!(root.mapped_block_count, model.len() as u64);
    let all_blocks = BlockIndex(0)..BlockIndex::MAX;
    let blocks = find_blocks(object_cache, root, &[all_blocks]).await.unwrap();
    assert!(blocks.iter().map(|(block, _)| &block.0).eq(model.keys()));
    for stored @ &(BlockIndex(block), _) in &blocks {
        let mut output = [0; BLOCK_SIZE];
        object_cache.read_blocks(&[*stored], BlockIndex(block), &mut output).await.unwrap();
        assert!(output[..] == create_content(block..block + 1, model[&block]), "block {block}");
    }
    for _ in 0..8 {
        let mut end = 0;
        let ranges = (0..random.draw_number(1..=3)).map(|_| {
            let start = end + random.draw_number(0..=random.pick_item(&[2, 200]));
            end = start + random.draw_number(0..=random.pick_item(&[2, 50]));
            BlockIndex(start)..BlockIndex(end)
        });
        let ranges: Vec<_> = ranges.collect();
        let mut expected = blocks.clone();
        expected.retain(|(block, _)| ranges.iter().any(|range| range.contains(block)));
        assert_eq!(find_blocks(object_cache, root, &ranges).await.unwrap(), expected, "{ranges:?}");
    }
}

async fn check_diff(object_cache: &ObjectCache, roots: [&(Root, BTreeSet<MapItem>); 2]) {
    let [(old_root, old_items), (new_root, new_items)] = roots;
    let (mut removed, mut added) = (BTreeSet::new(), BTreeSet::new());
    let record = |difference| match difference {
        Difference::Removed(item) => assert!(removed.insert(item)),
        Difference::Added(item) => assert!(added.insert(item)),
    };
    diff_roots(object_cache, old_root, new_root, record).await.unwrap();
    assert_eq!((removed, added), (old_items - new_items, new_items - old_items));
}

/// Deletes every segment that `table` omits, as garbage collection does.
async fn delete_unlisted_segments(fixture: &Fixture, table: &BTreeMap<SegmentId, u64>) {
    let objects = fixture.objects.list_objects(&keys::get_segment_prefix(VOLUME));
    let mut garbage: BTreeSet<_> = objects.into_iter().map(|object| object.key).collect();
    for &segment in table.keys() {
        assert!(garbage.remove(&keys::get_object_key(ObjectId::Segment(segment))));
    }
    fixture.store.delete(&Vec::from_iter(garbage)).await.unwrap();
}

async fn run_random_history(simulation: Simulation) {
    let (fixture, random) = (Fixture::new(&simulation), simulation.create_random());
    let mut object_cache = fixture.open_cache(draw_config(&random), None).await;
    let (mut model, mut history) =
        (Model::new(), vec![(Root::default(), BTreeSet::<MapItem>::new())]);
    for version in 1..=20 {
        if random.draw_bool(0.2) {
            object_cache = fixture.open_cache(draw_config(&random), None).await;
        }
        let end_block = random.pick_item(&[0, 4, 10 * version, 10 * version, 300 * version]);
        let changes = draw_changes(&fixture, &random, &mut model, version, end_block).await;

        // The relocation may be stale, since it is planned from any earlier root.
        let (base, base_items) = &history[history.len() - 1];
        let planned_items = &history[history.len() - 1 - random.draw_index(history.len()) / 3].1;
        let divisor = random.pick_item(&[1, 3, 10, 10]);
        let mut items = Vec::from_iter(planned_items.iter().copied());
        items.retain(|item| get_segment(item.location).position.sequence % divisor == version % 4);
        let relocation = Relocation { items };
        let allocate = || fixture.allocate_segment();
        let root = write_root(&object_cache, base, changes, &relocation, &allocate).await.unwrap();

        let items = list_items(&object_cache, &root).await;
        assert!(relocation.items.iter().all(|item| !items.contains(item)));
        let mut expected_table = BTreeMap::new();
        for MapItem { location, .. } in &items {
            *expected_table.entry(get_segment(*location)).or_default() +=
                u64::from(location.length);
        }
        assert_eq!(read_segment_table(&object_cache, &root).await.unwrap(), expected_table);
        assert_eq!(root == *base, items == *base_items);
        check_content(&object_cache, &random, &root, &model).await;
        history.push((root, items));
        let (current, other) = (&history[version as usize], &random.pick_item(&history));
        check_diff(&object_cache, [other, current]).await;
        check_diff(&object_cache, [current, other]).await;
    }
    let (root, object_cache) = (&history[20].0, object_cache.bypass_caches());
    delete_unlisted_segments(&fixture, &read_segment_table(&object_cache, root).await.unwrap())
        .await;
    check_content(&object_cache, &random, root, &model).await;
}

#[test]
fn map_table_and_diff_agree_with_a_model() {
    for seed in 0..150 {
        println!("seed {seed}");
        Simulation::run(seed, run_random_history);
    }
}

#[test]
fn small_checkpoint_is_one_put_and_no_change_is_none() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let object_cache = fixture.open_cold_cache().await;
        let changes = (0..1500).map(|index| create_raw_change(index * 3000..index * 3000 + 2, 1));
        let root = fixture.write_changes(&object_cache, &Root::default(), changes.collect()).await;
        assert_eq!(fixture.objects.get_object_count(), 1);
        let changes =
            vec![Change::Zero(BlockIndex(2)..BlockIndex(3000)), create_raw_change(3002..3010, 0)];
        assert_eq!(fixture.write_changes(&object_cache, &root, changes).await, root);
        assert_eq!(fixture.objects.get_object_count(), 1);

        let object_cache = fixture.open_cold_cache().await;
        assert_eq!(read_segment_table(&object_cache, &root).await.unwrap().len(), 1);
        let statistics = object_cache.get_statistics();
        assert_eq!(statistics.demand_get_count, 1);
        assert!(statistics.demand_fetched_bytes < 1024, "{statistics:?}");
    });
}

#[test]
fn cold_checkpoint_loads_each_level_in_one_round_trip() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let create_changes = |version| {
            let starts = (0..400).map(|index| index * 13_000);
            starts.map(|start| create_raw_change(start..start + 1, version)).collect()
        };
        let object_cache = fixture.open_cold_cache().await;
        let base = fixture.write_changes(&object_cache, &Root::default(), create_changes(1)).await;
        let object_cache = fixture.open_cold_cache().await;
        let write = fixture.write_changes(&object_cache, &base, create_changes(2));
        // The root page, the interior pages, the leaves and the upload.
        assert_eq!(fixture.count_round_trips(write).await.1, 4);
        assert_eq!(object_cache.get_statistics().demand_get_count, 3);
    });
}

#[test]
fn checkpoint_after_a_prefetch_of_the_upper_pages_reads_only_its_leaves() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let config =
            ObjectCacheConfig { segment_bytes: 1, table_page_entry_count: 8, ..Default::default() };
        let object_cache = fixture.open_cache(config.clone(), None).await;
        // Spread over 1 TiB, which takes four levels.
        let changes = (0..200).map(|index| create_raw_change(index << 20..(index << 20) + 1, 1));
        let base = fixture.write_changes(&object_cache, &Root::default(), changes.collect()).await;
        for (is_prefetched, expected_count) in [(false, 6), (true, 2)] {
            let object_cache = fixture.open_cache(config.clone(), None).await;
            if is_prefetched {
                prefetch_upper_pages(&object_cache, &base).await.unwrap();
            }
            let change = create_raw_change(77 << 20..(77 << 20) + 1, 2);
            let write = fixture.write_changes(&object_cache, &base, vec![change]);
            assert_eq!(fixture.count_round_trips(write).await.1, expected_count);
        }
    });
}

#[test]
fn diff_of_a_window_loads_only_nearby_pages() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let object_cache = fixture.open_cold_cache().await;
        let changes = (0..4000).map(|index| create_raw_change(index * 256..index * 256 + 1, 1));
        let root = fixture.write_changes(&object_cache, &Root::default(), changes.collect()).await;
        let object_cache = fixture.open_cold_cache().await;
        let mut blocks = Vec::new();
        let visit = |(Difference::Added(item) | Difference::Removed(item))| {
            if let ItemKind::Block(block) = item.kind {
                blocks.push(block.0);
            }
            BlockIndex(2003 * 256)
        };
        diff_window(&object_cache, &Root::default(), &root, BlockIndex(2000 * 256), visit)
            .await
            .unwrap();
        assert_eq!(blocks, [2000 * 256, 2001 * 256, 2002 * 256]);
        assert_eq!(object_cache.get_statistics().page_decode_count, 5);
    });
}

#[test]
fn zeroing_petabytes_reads_only_mapped_pages() {
    Simulation::run(0, async |simulation| {
        let fixture = Fixture::new(&simulation);
        let object_cache = fixture.open_cold_cache().await;
        let changes = [0, 1 << 32, 1 << 40].map(|block| create_raw_change(block..block + 1, 1));
        let base = fixture.write_changes(&object_cache, &Root::default(), changes.into()).await;
        let object_cache = fixture.open_cold_cache().await;
        let root = fixture
            .write_changes(
                &object_cache,
                &base,
                vec![Change::Zero(BlockIndex(1)..BlockIndex(1 << 41))],
            )
            .await;
        check_content(&object_cache, &simulation.create_random(), &root, &[(0, 1)].into()).await;
        assert!(object_cache.get_statistics().page_decode_count <= 16);
        let root = fixture
            .write_changes(
                &object_cache,
                &root,
                vec![Change::Zero(BlockIndex(0)..BlockIndex(1 << 41))],
            )
            .await;
        assert_eq!(root, Root::default());
    });
}
