# Clients could multiply allocations that no budget covered

Found by independent tests of the interfaces, the core and the replicas, by models. A server's RSS grew by gigabytes.

| Allocation | Fix | Cost | Test |
|---|---|---|---|
| A forwarded BLOCK_STATUS reserved 4 KiB for a reply of up to 512 KiB. | It reserves 16 bytes a block from the forwarded reads. | 32 of the longest queries in flight | `forwarder_reserves_the_replies_to_block_status` |
| NBD LIST skipped the admission of handshakes. | The lister runs 32 listings at once. The admission would have let listings delay connections. | Further listings wait. | `concurrent_listings_hold_a_bounded_number_of_pages` |
| Each snapshot connection had 16 prefetch tasks, which outlived it. | The tasks end with their reader, and a server has 128. | Further readahead is skipped. | `readahead_tasks_are_bounded_and_end_with_their_reader` |
| Each read of evicted data loaded a record of several MiB. | Four records at once, shared by volume | Such reads queue. | `reads_of_evicted_data_have_bounded_memory` |
| A creation, `check` or `gc` read the named volume's manifest without admission. | A creation is admitted by its name. Jobs look up 32 names at once. | Further calls wait. | `concurrent_creations_and_checks_have_bounded_memory` |
| An unaligned write kept its payload and two merged blocks, and reserved only the payload. | It reserves all three. | Up to 8 KiB more of the buffer | `unaligned_write_reserves_its_merged_blocks` |
| An unread API response stayed for ever. | Responses to GET above 32 KiB share 128 MiB, and a client that accepts nothing for 30 s is closed. | `unavailable` beyond that | `unsent_responses_are_bounded`; none for the timeout |

Read, and neither changed nor tested: each `check` or `gc` of all volumes holds the list of volumes, and then its report.
A connection holds the names of its LIST reply.

## RSS above the write buffer and the memory cache

Superseded by [One memory limit for a server](memory-limit.md).

A fault test once saw 924 MiB with 512 MiB of the two. Six volumes with small commits, bulk writes and cold reads exceed
640 MiB within seconds. The budgets for reads, fetches and segments add about 470 MiB, whatever the two options are, and
the allocator [keeps free ranges](allocator.md). The segments were missing from the documented parts, and are now listed.
No fix was attempted. `rss_stays_near_the_write_buffer_and_the_memory_cache` is the expected failure.
