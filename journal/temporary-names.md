# Names and file types that were taken on trust

**Found by** an independent test of import, export and restore, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| GC deleted a user's volume and manual snapshot, and `volume import` would have deleted that volume. | A name of the right form made an object temporary. | Import and export request a flag, which is stored with the object. Only the flag permits a deletion. An import also compares the identifier before it deletes its own volume. |
| `volume import --size` of `/dev/urandom` succeeded with zeros. | A character device can be seeked, and has size 0. | Only files and block devices are read, and only if they end at their size. |
| v7 tar files and LZMA files with unusual parameters were imported as raw. | Neither has a signature. | The tar checksum, and the ranges of the LZMA header's fields, identify them. |
| `before-restore-incomplete-*` had the `volume_token` of an export whose flushed write it lacked. | Every requested snapshot got the token. | That snapshot has none. |

Refusing the names would have broken the import of older CLIs, and not protected existing volumes. The flag is requested by a
header, because older servers refuse an unknown field.

**Tests.** `abandoned_imports_and_export_snapshots_expire_unattended`, `import_keeps_a_users_volume_that_has_its_temporary_name`,
`refusals_leave_no_volume_and_no_file`, `containers_and_compressed_files_are_imported_only_with_raw` and
`backup_that_lacks_writes_has_no_token`.

**Cost.** Two optional fields of the manifest, whose loss is safe. What a killed import or export has left without the flag, because
a CLI or server of an earlier release was involved, must be deleted by hand.
