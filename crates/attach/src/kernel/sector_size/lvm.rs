//! Finds the logical volumes on an LVM physical volume.

use std::collections::BTreeSet;

use bytes::Buf;

/// Of the first metadata area, which starts with a header and continues as a circular buffer.
const AREA_OFFSET: u64 = 4096;
const AREA_HEADER_BYTES: u64 = 512;
/// `size` of `struct mda_header`, which the `offset` and `size` of the current text follow.
const AREA_SIZE_OFFSET: usize = AREA_OFFSET as usize + 32;
const MAX_TEXT_BYTES: u64 = 1 << 20;
const MAX_SEGMENT_COUNT: usize = 64;

/// Returns the offset and length of the two parts of the volume group's description.
pub(super) fn locate_metadata(header: &[u8], size_bytes: u64) -> Vec<(u64, u32)> {
    let mut fields = &header[AREA_SIZE_OFFSET..];
    let [area_bytes, text_offset, text_bytes] = [(); 3].map(|()| fields.get_u64_le());
    if area_bytes > size_bytes.saturating_sub(AREA_OFFSET)
        || !(AREA_HEADER_BYTES..area_bytes).contains(&text_offset)
        || text_bytes > MAX_TEXT_BYTES.min(area_bytes - AREA_HEADER_BYTES)
    {
        return Vec::new();
    }
    let first_bytes = text_bytes.min(area_bytes - text_offset);
    [(text_offset, first_bytes), (AREA_HEADER_BYTES, text_bytes - first_bytes)]
        .into_iter()
        .filter(|(_, length)| *length > 0)
        .map(|(offset, length)| (AREA_OFFSET + offset, length as u32))
        .collect()
}

/// Returns the offsets at which a logical volume may start. Some may be those of another member of
/// the volume group.
pub(super) fn list_volume_offsets(text: &str, size_bytes: u64) -> Vec<u64> {
    let parse_number = |text: &str| text.split_whitespace().next()?.parse::<u64>().ok();
    let list_values =
        |key| text.split(key).skip(1).filter_map(parse_number).collect::<BTreeSet<_>>();
    let extent_sectors = list_values("\nextent_size = ").pop_first().unwrap_or_default();
    let data_sectors = list_values("\npe_start = ");
    // The first segment of a logical volume continues with `stripes = ["pv0", EXTENT`.
    let extents = text
        .split("\nstart_extent = 0\n")
        .skip(1)
        .filter_map(|segment| parse_number(segment.split_once("\", ")?.1.split(',').next()?));
    let offsets = extents.take(MAX_SEGMENT_COUNT).flat_map(|extent| {
        data_sectors.iter().filter_map(move |start| {
            extent.checked_mul(extent_sectors)?.checked_add(*start)?.checked_mul(512)
        })
    });
    offsets.take(MAX_SEGMENT_COUNT).filter(|offset| *offset < size_bytes).collect()
}
