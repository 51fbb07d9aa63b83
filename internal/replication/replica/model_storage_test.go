package replica

import (
	"time"

	"github.com/stretchr/testify/require"
)

// stepsPerRollback is the period of the model's rollbacks.
const stepsPerRollback = 110

// injectStorageFault damages the disk of a running process, or copies or rolls back the bucket.
func (m *model) injectStorageFault(step int) {
	switch {
	case step%stepsPerRollback == 0:
		m.rollBackBucket()
	case m.bucketBackup == nil || m.drawInt(30) == 0:
		m.bucketBackup = m.bucket.Clone()
	case m.drawInt(8) == 0:
		fs := m.processes[m.drawInt(modelMachineCount)].fs
		paths := append(listSegments(fs), "/data/keystore/CHECKPOINT", "/data/keystore/state.wal")
		_ = flipBit(fs, paths[m.drawInt(len(paths))], int64(m.drawInt(50))) // The file may be empty or absent.
	}
}

// rollBackBucket replaces the bucket by an earlier copy. The disk with the acknowledged calls must be refused, and then reseeds the bucket.
func (m *model) rollBackBucket() {
	faultRate := m.getFaultRate()
	m.setFaultRate(0)
	var disks []linkLockedFS
	for _, p := range m.processes {
		disks = append(disks, p.crash())
	}
	time.Sleep(10 * time.Minute)

	last := startProcess(m.t, newConfig(m.bucket, disks[0]))
	last.waitUntilOwner(m.t)
	if m.drawInt(2) == 0 {
		time.Sleep(DefaultLease)
		m.bucketBackup = m.bucket.Clone()
	}
	commitTwice(m.t, last, modelKeyCount)
	disks[0] = last.crash()
	if m.drawInt(2) == 0 {
		countKeysDetached(m.t, disks[0])
	}

	m.bucket, m.bucketBackup = m.bucketBackup, nil
	if m.drawInt(3) > 0 {
		other := startProcess(m.t, newConfig(m.bucket, newDisk(m.t)))
		for range 1 + m.drawInt(40) {
			commitTwice(m.t, other, modelKeyCount+1)
		}
		time.Sleep(time.Duration(m.drawInt(2)) * 5 * time.Minute)
		other.stop()
	}
	startProcess(m.t, newConfig(m.bucket, disks[0])).requireRefusal(m.t, "reseed")
	// An owner's announcer clears the staleness that its disk had as a standby.
	require.NoError(m.t, disks[0].RemoveAll("/data/ownership"))
	_, err := New(newConfig(m.bucket, disks[0])).Reseed(m.t.Context())
	require.NoError(m.t, err)

	m.mutex.Lock()
	m.latestClaim, m.faultRate = 0, faultRate
	m.mutex.Unlock()
	for index, fs := range disks {
		m.startMachine(index, fs)
	}
}
