#!/usr/bin/env bash
# Bytes on the wire for a second night of real sequence data and indexes, beside rsync -z.
#
#     apt-get install ragout-examples bowtie2-examples bwa bowtie2 samtools tabix ncbi-blast+ rsync iproute2
#     bench/recipes.sh
#
# Two peers each read half of a file and send it to the other, so their connections carry one
# copy between them. mete's figure is all that TCP carried, both ways. So is rsync's, but for TLS.
set -euo pipefail
port=${PORT:-17500} work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
go build -C "$(dirname "$0")/.." -o "$work/mete" ./cmd/mete
cd "$work"
mkdir old new

genomes=/usr/share/doc/ragout/examples reads=/usr/share/doc/bowtie2/examples/reads
zcat $genomes/{E.Coli,S.Aureus,V.Cholerae}/references/*.fasta.gz >old/inserted.fa
zcat $genomes/H.Pylori/references/G27.fasta.gz >contig.fa
awk '/^>/ && ++n == 3 { system("cat contig.fa") } 1' old/inserted.fa >new/inserted.fa
cp old/inserted.fa old/appended.fa && cat old/inserted.fa contig.fa >new/appended.fa
cp old/inserted.fa old/corrected.fa && awk '!/^>/ && NR % 500 == 0 { sub(/A/, "G") } 1' old/inserted.fa >new/corrected.fa
cp old/inserted.fa old/removed.fa && awk '/^>/ { n++ } n != 2' old/inserted.fa >new/removed.fa
zcat $genomes/S.Aureus/references/COL.fasta.gz >old/other-strain.fa
zcat $genomes/S.Aureus/references/USA300_FPR3757.fasta.gz >new/other-strain.fa
cp new/inserted.fa new/first-night.fa
zcat $reads/{reads_1,reads_2,longreads}.fq.gz >old/filtered.fq
awk 'int((NR - 1) / 4) % 100' old/filtered.fq >new/filtered.fq
for night in old new; do
	(
		cd $night
		bgzip -c inserted.fa >inserted.fa.gz &
		makeblastdb -in appended.fa -dbtype nucl -out blast &
		bwa index -p bwa inserted.fa &
		bowtie2-build --threads 4 inserted.fa bowtie &
		wait
	) >/dev/null 2>&1 &
done
wait

printf 'p0 127.0.0.1:%d here\np1 127.0.0.1:%d here\n' $((port + 1)) $((port + 2)) >hosts
./mete fleet init hosts --dir . 2>/dev/null

# fetch has both peers get a file, and prints the bytes between them for one whole copy.
fetch() {
	rm -f url events?
	ln -f "$1" data
	./mete vault data --rate 2000 --listen "127.0.0.1:$port" >url 2>/dev/null &
	until [ -s url ]; do sleep 0.1; done
	for p in 0 1; do
		./mete get "$(sed "s#//#//p$p:x@#" url)" --fleet fleet.json --key keys/p$p.key --out out/p$p \
			--faults crash --upload-limit 25MB --linger 1h --json >events$p 2>log$p &
	done
	until [ "$(cat events? 2>/dev/null | grep -c '"done"')" = 2 ]; do sleep 0.1; done
	cmp data out/p0 >&2 && cmp data out/p1 >&2 || exit
	wire=$(ss -Htin "sport = :$((port + 1)) or sport = :$((port + 2)) or dport = :$((port + 1)) or dport = :$((port + 2))" | sum bytes_received)
	# A piece that both peers read did not travel, and must not count as a gain.
	travelled=$(cat events? | sum '\(moved\|copied\|decompressed\)_bytes"')
	jobs -p | xargs -r kill || true
	wait || true
	echo $((wire * $(stat -c %s data) / travelled))
}
sum() { grep -o "$1:[0-9]*" | awk -F: '{ n += $2 } END { print n }'; }

printf '%-18s %10s %10s %10s %6s\n' file bytes 'rsync -z' mete ratio
for name in inserted.fa appended.fa corrected.fa removed.fa filtered.fq other-strain.fa first-night.fa \
	blast.nsq bwa.pac bwa.bwt bwa.sa bowtie.1.bt2 bowtie.2.bt2 inserted.fa.gz; do
	rm -rf out synced && mkdir out
	if [ -e old/$name ]; then
		cp old/$name synced
		(fetch old/$name >/dev/null)
	fi
	mete=$(fetch new/$name)
	rsync=$(rsync -zI --no-whole-file --stats new/$name synced | tr -d ', ' | sum 'Totalbytes\(sent\|received\)')
	awk -v name=$name -v size="$(stat -c %s new/$name)" -v r="$rsync" -v m="$mete" \
		'BEGIN { printf "%-18s %10d %10d %10d %6.2f\n", name, size, r, m, m / r }'
done
