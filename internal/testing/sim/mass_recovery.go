package sim

// ForceMassRecoveries makes every leader treat the recovery of a single partition as a mass recovery.
func (c *Cluster) ForceMassRecoveries() {
	c.meta.massRecoveryCount, c.meta.leader.service.MassRecoveryCount = 1, 1
}

// RunMassRecoverySchedule is RunSchedule with the parallel planning and the deferred disk work of a mass recovery.
func RunMassRecoverySchedule(seed uint64, trace func(string)) ScheduleResult {
	s := newSchedule(seed, trace)
	s.ForceMassRecoveries()
	return s.run(func() error { return nil })
}
