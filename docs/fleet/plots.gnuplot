# Run in this directory: gnuplot plots.gnuplot
set datafile separator ","
set datafile columnheaders
set grid ytics
set border 3
set tics nomirror
set ylabel "commit latency (ms)"

set terminal svg size 900,680 font "sans-serif,12" background "white"
set output "failures.svg"
set key outside top center horizontal samplen 2
set xrange [10:275]
set xtics autofreq 30
set xlabel "seconds, by the time of completion"
set logscale y
set yrange [10:200000]
array seconds[5] = [60, 75, 105, 135, 205]
array events[5] = ["kill", "pause", "10% lost", "rolling restart", "store outage"]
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
