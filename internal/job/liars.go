package job

// MayLie returns how many members may lie about anything, which is at least one if the operator has declared any.
// Liars can be 0 all the same, where the job's rule takes no member's word for a piece.
func (j *Job) MayLie() int {
	if j.Declaration.Liars > 0 {
		return max(j.Liars, 1)
	}
	return j.Liars
}
