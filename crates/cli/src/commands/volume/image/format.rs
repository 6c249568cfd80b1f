//! Detection of files whose bytes are not those of the disk that they hold.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Buf;
use file_format::{FileFormat, Kind};

/// Covers every signature at the start of a file.
const HEADER_BYTES: u64 = 64 << 10;
const FOOTER_BYTES: u64 = 512;

/// The offsets and bytes of the disk containers that `file_format` lacks or matches only in part.
const DISK_HEADERS: [(&str, usize, &[u8]); 8] = [
    ("VirtualBox Virtual Disk Image", 64, b"\x7f\x10\xda\xbe"),
    ("VMDK descriptor", 0, b"# Disk DescriptorFile"),
    ("Microsoft Virtual Hard Disk", 0, b"conectix"),
    ("QEMU Enhanced Disk", 0, b"QED\0"),
    ("Parallels", 0, b"WithoutFreeSpace"),
    ("Parallels", 0, b"WithouFreSpacExt"),
    ("Bochs", 0, b"Bochs Virtual HD Image"),
    ("cloop", 0, b"#!/bin/sh\n#V2.0 Format"),
];
const DISK_FOOTERS: [(&str, usize, &[u8]); 2] =
    [("Microsoft Virtual Hard Disk", 0, b"conectix"), ("Apple Disk Image", 0, b"koly")];
/// Likewise for encodings that `qemu-img` does not read.
const ENCODING_HEADERS: [(&str, usize, &[u8]); 6] = [
    ("LZMA", 0, b"\x5d\0\0"),
    ("legacy LZ4", 0, b"\x02\x21\x4c\x18"),
    ("Zstandard", 0, b"\x50\x2a\x4d\x18"),
    ("Android sparse image", 0, b"\x3a\xff\x26\xed"),
    ("Proxmox VMA", 0, b"VMA\0"),
    ("Partclone", 0, b"partclone-image"),
];

#[derive(Debug, thiserror::Error)]
pub enum Container {
    #[error(
        "its format is {0}, not raw; run `qemu-img convert -O raw FILE RAW_FILE` and import the \
         result, or use --raw to import its bytes unchanged"
    )]
    Disk(String),
    #[error(
        "its format is {0}, not raw; unpack it and import the raw image, or use --raw to import \
         its bytes unchanged"
    )]
    Encoding(String),
}

/// Returns `None` for a raw image.
pub fn detect_container(file: &File, size_bytes: u64) -> io::Result<Option<Container>> {
    let read_bytes = |offset, length: u64| {
        let mut bytes = vec![0; length.min(size_bytes) as usize];
        file.read_exact_at(&mut bytes, offset).map(|()| bytes)
    };
    let header = read_bytes(0, HEADER_BYTES)?;
    let footer = read_bytes(size_bytes.saturating_sub(FOOTER_BYTES), FOOTER_BYTES)?;
    let disk = find_signature(&header, &DISK_HEADERS).or(find_signature(&footer, &DISK_FOOTERS));
    let encoding = find_signature(&header, &ENCODING_HEADERS)
        .or_else(|| is_tar_header(&header).then(|| "Tape Archive".to_owned()))
        .or_else(|| is_lzma_header(&header).then(|| "LZMA".to_owned()));
    let container = disk.map(Container::Disk).or(encoding.map(Container::Encoding));
    Ok(container.or_else(|| classify_format(FileFormat::from_bytes(&header))))
}

fn find_signature(bytes: &[u8], signatures: &[(&str, usize, &[u8])]) -> Option<String> {
    signatures.iter().find_map(|&(name, offset, signature)| {
        bytes.get(offset..)?.starts_with(signature).then(|| name.to_owned())
    })
}

/// The v7 format has no signature, but each header has an octal checksum.
fn is_tar_header(bytes: &[u8]) -> bool {
    const CHECKSUM_RANGE: Range<usize> = 148..156;
    let Some(header) = bytes.first_chunk::<512>() else { return false };
    let stored_sum = str::from_utf8(&header[CHECKSUM_RANGE]).ok();
    let stored_sum =
        stored_sum.and_then(|text| u32::from_str_radix(text.trim_matches([' ', '\0']), 8).ok());
    let mut header = *header;
    header[CHECKSUM_RANGE].fill(b' ');
    stored_sum == Some(header.into_iter().map(u32::from).sum())
}

/// The format has no signature: its header is the encoder's parameters, the size of its dictionary
/// and the uncompressed size. The compressed data starts with a zero byte.
fn is_lzma_header(mut bytes: &[u8]) -> bool {
    const MAX_PARAMETERS: u8 = 224;
    const MIN_DICTIONARY_BYTES: u32 = 4096;
    if bytes.len() < 14 {
        return false;
    }
    let (parameters, dictionary_bytes) = (bytes.get_u8(), bytes.get_u32_le());
    parameters <= MAX_PARAMETERS
        && dictionary_bytes >= MIN_DICTIONARY_BYTES
        && matches!(dictionary_bytes >> dictionary_bytes.trailing_zeros(), 1 | 3)
        && matches!(bytes.get_u64_le(), 1..0x100_0000_0000 | u64::MAX)
        && bytes.get_u8() == 0
}

fn classify_format(format: FileFormat) -> Option<Container> {
    match (format, format.kind()) {
        // These are filesystems, which are mounted from their own bytes.
        (FileFormat::Iso9660 | FileFormat::Squashfs | FileFormat::AmigaDiskFile, _) => None,
        (_, Kind::Disk) => Some(Container::Disk(format.name().to_owned())),
        (_, Kind::Archive | Kind::Compressed) => {
            Some(Container::Encoding(format.name().to_owned()))
        }
        _ => None,
    }
}
