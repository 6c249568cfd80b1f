use async_trait::async_trait;
use futures::executor::block_on;
use parking_lot::Mutex;
use proptest::prelude::*;

use super::*;

#[derive(Default)]
struct MemoryFile(Mutex<Vec<u8>>);

#[async_trait]
impl Disk for MemoryFile {
    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        Ok(Bytes::copy_from_slice(&self.0.lock()[offset as usize..][..length]))
    }

    async fn write_at(&self, offset: u64, data: Bytes) -> io::Result<()> {
        let mut content = self.0.lock();
        let length = content.len().max(offset as usize + data.len());
        content.resize(length, 0);
        content[offset as usize..][..data.len()].copy_from_slice(&data);
        Ok(())
    }
}

proptest! {
    #[test]
    fn reads_match_a_byte_array_and_the_file_stays_within_the_snapshot_size(
        operations in prop::collection::vec(
            (0..3, 0..200usize, prop::collection::vec(any::<u8>(), 0..56)),
            0..100,
        )
    ) {
        let snapshot: Bytes = (0..=255).collect();
        let mut expected = snapshot.to_vec();
        let file = Arc::new(MemoryFile::default());
        let mut overlay = Overlay::new(file.clone());
        for (kind, offset, data) in operations {
            let indexes = offset..offset + data.len();
            let range = indexes.start as u64..indexes.end as u64;
            match kind {
                0 => {
                    expected[indexes].copy_from_slice(&data);
                    block_on(overlay.write_data(range.start, data.into())).unwrap();
                }
                1 => {
                    expected[indexes].fill(0);
                    overlay.write_zeros(range).unwrap();
                }
                _ => {
                    let mut actual = snapshot.slice(indexes.clone());
                    if overlay.is_modified(&range) {
                        actual = block_on(overlay.read_patch(&range)).unwrap().apply(actual);
                    }
                    prop_assert_eq!(&actual[..], &expected[indexes]);
                }
            }
        }
        prop_assert!(file.0.lock().len() <= snapshot.len());
    }
}

#[test]
fn extent_count_is_limited_and_sequential_writes_count_once() {
    let mut overlay = Overlay::new(Arc::new(MemoryFile::default()));
    for index in 1..MAX_EXTENT_COUNT as u64 {
        overlay.write_zeros(index * 100..index * 100 + 1).unwrap();
    }
    let mut write_byte = |offset| block_on(overlay.write_data(offset, Bytes::from_static(b"x")));
    for offset in 0..10 {
        write_byte(offset).unwrap();
    }
    assert!(matches!(write_byte(50), Err(OverlayError::TooManyExtents)));
}

#[test]
fn content_that_the_file_has_lost_is_an_error() {
    let file = Arc::new(MemoryFile::default());
    let mut overlay = Overlay::new(file.clone());
    block_on(overlay.write_data(0, vec![1; 3 * 4096].into())).unwrap();
    block_on(overlay.write_data(5000, vec![2; 512].into())).unwrap();
    // After a failed write-back, the evicted page has its earlier content or zeros.
    for value in [1, 0] {
        file.0.lock()[4096..8192].fill(value);
        assert!(block_on(overlay.read_patch(&(0..4096))).is_ok());
        assert!(block_on(overlay.read_patch(&(5000..5512))).is_err(), "lost data was returned");
    }
    assert!(block_on(overlay.write_data(4096, vec![3; 512].into())).is_err());
}
