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
set xrange [7:190]
set xtics (9, 51, 150)
set xlabel "servers, each with 40 volumes and 800 commits of 24 KiB a second"
set yrange [0:230]
set key outside top center horizontal samplen 2
select_class(class, name) = strcol("class") eq class && column("commit_kib") == 24 ? column(name) : NaN
plot "scaling.csv" using "servers":(select_class("store", "p99_ms")) with linespoints title "store, p99" pt 7 lc "#0072b2", \
    "" using "servers":(select_class("store", "p50_ms")) with linespoints title "store, p50" pt 6 dt 2 lc "#0072b2", \
    "" using "servers":(select_class("replicated", "p99_ms")) with linespoints title "replicated, p99" pt 9 lc "#d55e00", \
    "" using "servers":(select_class("replicated", "p50_ms")) with linespoints title "replicated, p50" pt 8 dt 2 lc "#d55e00"

set terminal svg size 900,680 font "sans-serif,12" background "white"
set output "failures.svg"
unset logscale x
set xrange [0:310]
set xtics autofreq 30
set xlabel "seconds, by the time of completion"
set logscale y
set yrange [10:200000]
array seconds[8] = [65, 75, 84, 122, 140, 164, 182, 245]
array events[8] = ["kill", "pause", "gc", "snapshots", "10% lost", "partition", "rolling restart", "store outage"]
do for [index = 1:|events|] {
    set arrow from seconds[index], graph 0 to seconds[index], graph 1 nohead dt 3 lc "gray40"
    set label events[index] at seconds[index] + 0.5, graph (index % 2 ? 0.96 : 0.89) font ",11"
}
set multiplot layout 2, 1
do for [class in "store replicated"] {
    set title class
    plot "failures-".class.".csv" using "second":"max_ms" with lines title "maximum" lc "#d55e00", \
        "" using "second":"p99_ms" with lines title "p99" lc "#0072b2", \
        "" using "second":"p50_ms" with lines title "p50" lc "#009e73"
}
unset multiplot
