# The fleet with slow machines

## Question

On one machine, [moving volumes off a slow server](placement-by-load.md) and replacing a slow peer keep the p99 when a process is stopped
periodically. Real machines are slow in other ways: steal time, slower processors, and network paths that share their cores.
Do the runs on one machine predict the p99 on such machines, through failures at peak? One machine cannot answer that, since its noise is
either injected or common to all servers. 18 servers are the smallest fleet that probably includes a slow machine, if one in ten is.
