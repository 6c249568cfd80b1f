# Run in this directory: gnuplot plots.gnuplot
set datafile separator ","
set datafile columnheaders
set grid ytics
set border 3
set tics nomirror
set ylabel "commit latency (ms)"

set terminal svg size 640,320 font "sans-serif,12" background "white"
set output "scaling.svg"
set logscale x
set xrange [0.8:190]
set xtics (1, 10, 50, 150)
set xlabel "servers, each with 40 volumes and 800 commits a second"
set logscale y
set yrange [40:50000]
set key outside top center horizontal samplen 2
select_size(kib, name) = column("commit_kib") == kib ? column(name) : NaN
plot "scaling.csv" using "servers":(select_size(4, "p99_ms")) title "p99, 4 KiB" pt 7 lc "#0072b2", \
    "" using "servers":(select_size(4, "p50_ms")) title "p50, 4 KiB" pt 6 lc "#0072b2", \
    "" using "servers":(select_size(24, "p99_ms")) title "p99, 24 KiB" pt 9 lc "#d55e00", \
    "" using "servers":(select_size(24, "p50_ms")) title "p50, 24 KiB" pt 8 lc "#d55e00", \
    50 title "store latency" dt 2 lc "gray40"

set terminal svg size 860,360 font "sans-serif,12" background "white"
set output "failures.svg"
unset logscale x
set xrange [0:235]
set xtics autofreq 30
set xlabel "seconds, by the time of completion"
set yrange [50:150000]
set key outside top center horizontal
array seconds[7] = [35, 47, 54, 91, 112, 132, 153]
array events[7] = ["kill", "pause", "snapshots, gc", "10% lost", "partition", "rolling restart", "store outage"]
do for [index = 1:|events|] {
    set arrow from seconds[index], graph 0 to seconds[index], graph 1 nohead dt 3 lc "gray40"
    set label events[index] at seconds[index] + 0.5, graph (index % 2 ? 0.96 : 0.89) font ",11"
}
plot "failures.csv" using "second":"max_ms" with lines title "maximum" lc "#d55e00", \
    "" using "second":"p99_ms" with lines title "p99" lc "#0072b2", \
    "" using "second":"p50_ms" with lines title "p50" lc "#009e73"
