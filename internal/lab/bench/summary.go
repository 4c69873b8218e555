package bench

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// Summarise writes the report for people to read.
func (r *Report) Summarise(to io.Writer) {
	w := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	line := func(name, format string, args ...any) {
		fmt.Fprintf(w, "  %s\t%s\n", name, fmt.Sprintf(format, args...))
	}
	seconds := func(f Figure) string { return f.show(3, " s") }

	fmt.Fprintf(w, "\n%s, seed %d\n", r.Name, r.Seed)
	line("submitted", "%d: %d scored, %d refused, %d pending", r.Submitted, r.Scored, r.Refused, r.Pending)
	line("verdict", "%d wrong, %d lost, %d promises broken", r.Wrong, r.Lost, len(r.PromisesBroken))
	line("coverage", "%s of the records on average, %s of those that were up, %d hospitals at least",
		(100*r.CoverageMean).show(1, "%"), (100*r.CoverageOfReachable).show(1, "%"), r.CoverageMinHospitals)
	if r.Rescored+r.RankedApart > 0 {
		line("scored again", "%d; %d are still ranked apart", r.Rescored, r.RankedApart)
	}
	line("one ranking", "%s of the teams had their best in it at the end of the load", (100*r.TeamsRanked).show(1, "%"))
	line("proved", "%s of the scores, with proofs of inference that their teams checked", (100*r.ProvedShare).show(1, "%"))
	line("wait", "p50 %s\tp99 %s\tmax %s", seconds(r.WaitP50), seconds(r.WaitP99), seconds(r.WaitMax))
	for _, s := range r.Stages {
		line("  until "+s.Until, "p50 %s\tp99 %s", seconds(s.P50), seconds(s.P99))
	}
	line("published", "p99 %s", seconds(r.PublishedP99))
	line("a new best is ranked", "p99 %s", seconds(r.RankedP99))
	line("last minute", "p99 %s", seconds(r.WaitP99Last))
	if r.Drained > 0 || r.LiesRecorded > 0 {
		line("faults", "nothing was waiting %s after the last; %d lies recorded", r.Drained.show(1, " s"), r.LiesRecorded)
	}
	line("reads", "%d, p99 %s", r.Reads, r.ReadP99MS.show(1, " ms"))
	if jobs := r.TrainingJobsDone + len(r.untrained); jobs > 0 {
		line("training", "%d of %d jobs done, %s a round", r.TrainingJobsDone, jobs, seconds(r.TrainingRound))
	}
	line("throughput", "%s scores an hour", r.ScoresPerHour.show(0, ""))
	line("CPU for a score", "%s in all, against %s in the clear, and %s by the fastest evaluator",
		seconds(r.TotalCPUPerScore), seconds(r.ClearCPUPerScore), seconds(r.FloorCPUPerScore))
	line("", "%s a member, %s a hospital, %s the clients", seconds(r.MemberCPUPerScore), seconds(r.HospitalCPUPerReport), seconds(r.ClientCPUPerScore))
	line("", "%s more for relaying and measuring, which is no party's", seconds(r.HarnessCPUPerScore))
	line("peak memory", "%s a member, %s a hospital, %s a sandbox", r.MemberRSSMax.show(0, " MiB"), r.HospitalRSSMax.show(0, " MiB"), r.SandboxRSSMax.show(0, " MiB"))
	line("bytes for a score", "%s of a member's disk, %d in the largest receipt", r.MemberDiskPerScore.show(0, ""), r.ReceiptBytesMax)
	line("", "%s sent by a member, %s by the hospital that sent most", r.MemberSentPerScore.show(0, ""), r.HospitalSentPerScoreMax.show(0, ""))
	w.Flush()

	list(to, "Wrong", r.verdict.wrong)
	list(to, "Lost", r.verdict.lost)
	list(to, "Promises broken", r.PromisesBroken)
	list(to, "Never scored", r.unscored)
	list(to, "Never trained", r.untrained)
	fmt.Fprintln(to)
}

func list(w io.Writer, heading string, findings []string) {
	const shown = 10
	if len(findings) == 0 {
		return
	}
	fmt.Fprintf(w, "\n%s:\n", heading)
	for _, finding := range findings[:min(len(findings), shown)] {
		fmt.Fprintf(w, "  %s\n", finding)
	}
	if len(findings) > shown {
		fmt.Fprintf(w, "  and %d more\n", len(findings)-shown)
	}
}
