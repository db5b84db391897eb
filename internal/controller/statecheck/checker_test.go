package statecheck

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/loghistory"
)

// voter is a controller whose digest is the sum of the versions that it has accepted.
type voter struct {
	*Checker
	name            string
	version, digest uint64
	history         *loghistory.Table
}

func newVoters(count int) (voters []*voter) {
	for index := range count {
		added := &voter{Checker: New(), name: fmt.Sprint("voter-", index), version: 1, digest: 1}
		added.Reset(added.version, added.digest, nil)
		voters = append(voters, added)
	}
	return voters
}

func (v *voter) apply(isAccepted, isAwaited bool) {
	if v.version++; isAccepted {
		v.digest += v.version
	}
	v.Append(v.version, v.digest, v.history, NewOutcome(isAccepted, isAwaited))
}

// compareWith asks those of voters for which isReachable.
func (v *voter) compareWith(voters []*voter, isReachable func(*voter) bool) {
	var members []MemberState
	for _, other := range voters {
		if other == v {
			continue
		}
		member := MemberState{Name: other.name, IsVoter: true, IsAnswered: isReachable(other)}
		if member.IsAnswered {
			member.Report = other.AnswerQuery(v.NewQuery(other.name))
		}
		members = append(members, member)
	}
	v.Compare(members, true)
}

// settle returns "serves", "waits" or the source of the replacement for each voter, after enough comparisons.
func settle(voters []*voter) (verdicts []string) {
	for range 40 {
		for _, v := range voters {
			v.compareWith(voters, func(*voter) bool { return true })
		}
		time.Sleep(100 * time.Millisecond)
	}
	for _, v := range voters {
		if source := v.BeginReplacement(); source != "" {
			verdicts = append(verdicts, source)
		} else if v.CheckState() != nil {
			verdicts = append(verdicts, "waits")
		} else {
			verdicts = append(verdicts, "serves")
		}
	}
	return verdicts
}

func TestVerdictFollowsTheAnswers(t *testing.T) {
	// Each entry has a letter per voter: it accepts or rejects, and the capital one answers the caller.
	for name, tested := range map[string]struct{ entries, expected []string }{
		"equal":                                   {[]string{"Aaa", "rRr"}, []string{"serves", "serves", "serves"}},
		"nobody has answered":                     {[]string{"aar"}, []string{"serves", "serves", "voter-0"}},
		"the majority has answered":               {[]string{"Aar"}, []string{"serves", "serves", "voter-0"}},
		"the minority has acknowledged":           {[]string{"rrA"}, []string{"voter-2", "voter-2", "serves"}},
		"the minority has rejected":               {[]string{"aaR"}, []string{"voter-2", "voter-2", "serves"}},
		"the wrong state rejects a later request": {[]string{"Aar", "aaR"}, []string{"serves", "serves", "voter-0"}},
		"both sides have acknowledged":            {[]string{"Aar", "rrA"}, []string{"serves", "serves", "waits"}},
		"the wrong majority has acknowledged":     {[]string{"rrA", "Aar"}, []string{"waits", "voter-2", "serves"}},
		"two voters without an answer":            {[]string{"ar"}, []string{"waits", "waits"}},
		"two voters with an answer":               {[]string{"Ar"}, []string{"serves", "voter-0"}},
		"three states":                            {[]string{"arr", "aar"}, []string{"waits", "waits", "waits"}},
		"two of five":                             {[]string{"raaar"}, []string{"voter-1", "serves", "serves", "serves", "voter-1"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				voters := newVoters(len(tested.expected))
				for _, entry := range tested.entries {
					for index, letter := range entry {
						voters[index].apply(letter == 'a' || letter == 'A', letter == 'A' || letter == 'R')
					}
				}
				require.Equal(t, tested.expected, settle(voters))
			})
		})
	}
}

func TestEqualStatesNeverStopAController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, voters := rand.New(rand.NewPCG(1, 0)), newVoters(5)
		for range 3000 {
			v, other := voters[random.IntN(5)], voters[random.IntN(5)]
			switch action := random.IntN(1000); {
			case action < 10: // It restarts from an earlier checkpoint.
				record, _ := v.GetRecord()
				v.Checker, v.version, v.digest = New(), 1, 1
				v.ExpectStoredState(&record)
				v.Reset(v.version, v.digest, nil)
			case action < 20:
				v.version, v.digest = other.version, other.digest
				v.Reset(v.version, v.digest, nil)
			case action < 30:
				for range retainedVersionCount + random.IntN(3) - 1 {
					v.apply(v.version%7 != 0, false)
				}
			case action < 500:
				for range random.IntN(100) {
					v.apply(v.version%7 != 0, random.IntN(5) == 0)
				}
			default:
				v.compareWith(voters, func(*voter) bool { return random.IntN(4) > 0 })
				index, digest := other.GetDigest(v.version)
				require.True(t, digest == 0 || v.CompareWithLeader(other.name, index, digest))
			}
			time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
			require.NoError(t, v.CheckState())
		}
	})
}

func TestForksOfTheLogAreNotCompared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := newVoters(2)
		for index, v := range voters {
			v.history = v.history.Advance(loghistory.Entry{Index: 2, Term: 2, Stamp: [3]uint64{1, uint64(index)}})
			v.apply(index == 0, true)
		}
		require.Equal(t, []string{"serves", "serves"}, settle(voters))

		record, _ := voters[0].GetRecord()
		restarted := New()
		restarted.ExpectStoredState(&record)
		restarted.Reset(2, voters[1].digest, voters[1].history)
		require.NoError(t, restarted.CheckState())
		restarted = New()
		restarted.ExpectStoredState(&record)
		restarted.Reset(2, voters[1].digest, voters[0].history)
		require.ErrorContains(t, restarted.CheckState(), "before its restart")
	})
}

func TestRecordThatIsDamagedOrOfAnotherClusterIsAbsent(t *testing.T) {
	directory, expected := t.TempDir(), Record{Version: 1, HistoryID: 2, Digest: 3, IsSoleCopy: true}
	read := func(clusterID string) *Record {
		record, err := ReadRecord(vfs.Default, directory, clusterID)
		require.NoError(t, err)
		return record
	}
	require.Nil(t, read("cluster"))
	require.NoError(t, WriteRecord(vfs.Default, directory, "cluster", expected, true))
	require.Equal(t, &expected, read("cluster"))
	require.Nil(t, read("other"))
	for position := range expected.encode("cluster") {
		damaged := expected.encode("cluster")
		damaged[position] ^= 1
		for _, content := range [][]byte{damaged, damaged[:position]} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, RecordFileName), content, 0o600))
			require.Nil(t, read("cluster"))
		}
	}
}
