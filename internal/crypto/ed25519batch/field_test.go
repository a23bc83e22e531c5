package ed25519batch

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

const maxLimb = 1<<limbBits + 1<<15 - 1

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func skipIfUnsupported(t testing.TB) {
	if !hasIFMA() {
		t.Skip("the processor has no AVX-512 IFMA")
	}
}

func convertToInteger(e element) *big.Int {
	value := new(big.Int)
	for limb := limbCount - 1; limb >= 0; limb-- {
		value.Lsh(value, limbBits).Add(value, new(big.Int).SetUint64(e[limb]))
	}
	return value
}

// generateVector draws most limbs from the values at which a carry or a bound changes.
func generateVector(random *rand.Rand) (v vector) {
	extremes := []uint64{0, 1, 18, 19, limbMask - 19, limbMask - 18, limbMask, limbMask + 1, maxLimb}
	for lane := range laneCount {
		fill, isUniform := extremes[random.IntN(len(extremes))], random.IntN(4) == 0
		for limb := range limbCount {
			switch choice := random.IntN(4); {
			case isUniform || choice == 0:
				v[limb][lane] = random.Uint64N(maxLimb + 1)
			case choice == 1:
				v[limb][lane] = extremes[random.IntN(len(extremes))]
			default:
				v[limb][lane] = fill
			}
		}
	}
	return v
}

func checkElement(t *testing.T, name string, actual element, expected *big.Int) {
	t.Helper()
	for _, limb := range actual {
		if limb > maxLimb {
			t.Fatalf("%s has the limb %#x; the limit is %#x", name, limb, maxLimb)
		}
	}
	if reduced := convertToInteger(actual.reduceFully()); reduced.Cmp(expected.Mod(expected, prime)) != 0 {
		t.Fatalf("%s is %x; expected %x", name, reduced, expected)
	}
}

func TestFieldOperationsMatchBigIntegers(t *testing.T) {
	skipIfUnsupported(t)
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		a, b := generateVector(random), generateVector(random)
		var product, square, eighthPower, sum, difference vector
		multiply(&product, &a, &b)
		squareRepeatedly(&square, &a, 1)
		squareRepeatedly(&eighthPower, &a, 3)
		addAndSubtract(&sum, &difference, &a, &b)
		for lane := range laneCount {
			x, y := convertToInteger(a.getLane(lane)), convertToInteger(b.getLane(lane))
			checkElement(t, "a", a.getLane(lane), new(big.Int).Set(x))
			checkElement(t, "a * b", product.getLane(lane), new(big.Int).Mul(x, y))
			checkElement(t, "a^2", square.getLane(lane), new(big.Int).Mul(x, x))
			checkElement(t, "a^8", eighthPower.getLane(lane), new(big.Int).Exp(x, big.NewInt(8), nil))
			checkElement(t, "a + b", sum.getLane(lane), new(big.Int).Add(x, y))
			checkElement(t, "a - b", difference.getLane(lane), new(big.Int).Sub(x, y))
		}
	}
}

func TestConstantsMatchTheirDefinitions(t *testing.T) {
	d := new(big.Int).Mul(big.NewInt(-121665), new(big.Int).ModInverse(big.NewInt(121666), prime))
	checkElement(t, "curveD", curveD.getLane(0), d)
	checkElement(t, "doubledD", doubledD.getLane(0), new(big.Int).Lsh(d, 1))
	root := new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(prime, 2), prime)
	checkElement(t, "rootOfMinusOne", rootOfMinusOne.getLane(0), root)
}
