//! Detection of files whose bytes are not those of the disk that they hold.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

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
    let encoding = find_signature(&header, &ENCODING_HEADERS);
    let container = disk.map(Container::Disk).or(encoding.map(Container::Encoding));
    Ok(container.or_else(|| classify_format(FileFormat::from_bytes(&header))))
}

fn find_signature(bytes: &[u8], signatures: &[(&str, usize, &[u8])]) -> Option<String> {
    signatures.iter().find_map(|&(name, offset, signature)| {
        bytes.get(offset..)?.starts_with(signature).then(|| name.to_owned())
    })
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
