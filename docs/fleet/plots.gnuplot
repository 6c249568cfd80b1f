# Run in this directory: gnuplot plots.gnuplot
set datafile separator ","
set datafile columnheaders
set grid ytics
set border 3
set tics nomirror
set ylabel "commit latency (ms)"

set terminal svg size 900,680 font "sans-serif,12" background "white"
set output "commits.svg"
set key outside top center horizontal samplen 2
set xlabel "seconds, by the time of completion"
set logscale y
set yrange [5:100000]
array classes[2] = ["store", "replicated"]
array kill_seconds[2] = [100, 70]
set multiplot layout 2, 1
do for [index = 1:|classes|] {
    class = classes[index]
    set title class
    set arrow 1 from kill_seconds[index], graph 0 to kill_seconds[index], graph 1 nohead dt 3 lc "gray40"
    set label 1 "kill" at kill_seconds[index] + 0.5, graph 0.96 font ",11"
    plot class."-a43bc3ed.csv" using "second":"p99_ms" with lines title "p99 of a43bc3ed" lc "#d55e00", \
        class."-4f6ed1d4.csv" using "second":"p99_ms" with lines title "p99" lc "#0072b2", \
        "" using "second":"p50_ms" with lines title "p50" lc "#009e73"
}
unset multiplot
