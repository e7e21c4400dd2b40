package solver

const (
	// exclusionFactor times a group's highest cost is the cost of leaving it out.
	exclusionFactor = 100
	pivotTolerance  = 1e-9
	// maxPivotsPerRow ends a degenerate cycle.
	maxPivotsPerRow = 20
)

// master is the linear program that mixes the known columns of each group at
// the least cost within the limits. It has one row for each resource, scaled to
// a limit of 1, and one for each group, whose weights add up to 1. It is solved
// by the revised simplex method, starting from the previous basis.
type master struct {
	problem   *Problem
	variables []variable
	// basis has the index of each row's basic variable, and values its value.
	basis   []int
	values  []float64
	inverse [][]float64
}

// variable is a column, a resource's slack, or the exclusion of a group.
type variable struct {
	cost    float64
	entries []entry
	column  *column
}

type entry struct {
	row   int
	value float64
}

func newMaster(problem *Problem) *master {
	rowCount := len(problem.Limits) + len(problem.Groups)
	m := &master{problem: problem}
	for row := range rowCount {
		initial := variable{entries: []entry{{row, 1}}}
		if group := row - len(problem.Limits); group >= 0 {
			initial.cost = exclusionFactor * (1 + sumHighestCosts(problem.Groups[group].Items))
		}
		m.variables, m.basis, m.values = append(m.variables, initial), append(m.basis, row), append(m.values, 1)
		m.inverse = append(m.inverse, make([]float64, rowCount))
		m.inverse[row][row] = 1
	}
	return m
}

func sumHighestCosts(items [][]Option) (sum float64) {
	for _, options := range items {
		highest := 0.0
		for index := range options {
			highest = max(highest, options[index].Cost)
		}
		sum += highest
	}
	return sum
}

func (m *master) addColumn(added *column) {
	entries := []entry{{len(m.problem.Limits) + added.group, 1}}
	for dimension, resource := range m.problem.Groups[added.group].Resources {
		if limit := m.problem.Limits[resource]; limit != Unlimited {
			entries = append(entries, entry{resource, added.Use[dimension] / limit})
		}
	}
	m.variables = append(m.variables, variable{cost: added.Cost, entries: entries, column: added})
}

// optimize returns the optimal cost and stores the resources' dual values in prices.
func (m *master) optimize(prices []float64) float64 {
	duals, cost := m.computeDuals()
	for range maxPivotsPerRow * len(m.basis) {
		entering := m.findEntering(duals, pivotTolerance*cost)
		if entering < 0 || !m.pivot(entering) {
			break
		}
		duals, cost = m.computeDuals()
	}
	for resource, limit := range m.problem.Limits {
		prices[resource] = 0
		if limit != Unlimited && -duals[resource] > pivotTolerance*cost {
			prices[resource] = -duals[resource] / limit
		}
	}
	return cost
}

func (m *master) computeDuals() (duals []float64, cost float64) {
	duals = make([]float64, len(m.basis))
	for row, basic := range m.basis {
		basicCost := m.variables[basic].cost
		cost += basicCost * m.values[row]
		for index, value := range m.inverse[row] {
			duals[index] += basicCost * value
		}
	}
	return duals, cost
}

// findEntering returns the variable that saves most, or -1 if none saves more than threshold.
func (m *master) findEntering(duals []float64, threshold float64) int {
	entering, lowest := -1, -threshold
	for index, candidate := range m.variables {
		reducedCost := candidate.cost
		for _, element := range candidate.entries {
			reducedCost -= duals[element.row] * element.value
		}
		if reducedCost < lowest {
			entering, lowest = index, reducedCost
		}
	}
	return entering
}

// pivot brings a variable into the basis and reports whether a row could leave.
func (m *master) pivot(entering int) bool {
	direction := make([]float64, len(m.basis))
	leaving := -1
	for row := range direction {
		for _, element := range m.variables[entering].entries {
			direction[row] += m.inverse[row][element.row] * element.value
		}
		if direction[row] > pivotTolerance && (leaving < 0 || m.values[row]*direction[leaving] < m.values[leaving]*direction[row]) {
			leaving = row
		}
	}
	if leaving < 0 {
		return false
	}
	pivotRow := m.inverse[leaving]
	for index := range pivotRow {
		pivotRow[index] /= direction[leaving]
	}
	m.values[leaving] /= direction[leaving]
	for row, factor := range direction {
		if row == leaving || factor == 0 {
			continue
		}
		for index, value := range pivotRow {
			m.inverse[row][index] -= factor * value
		}
		m.values[row] = max(m.values[row]-factor*m.values[leaving], 0)
	}
	m.basis[leaving] = entering
	return true
}

// getMixture returns the columns of group that have a positive weight.
func (m *master) getMixture(group int) []weightedColumn {
	var mixture []weightedColumn
	for row, basic := range m.basis {
		if basicColumn := m.variables[basic].column; basicColumn != nil && basicColumn.group == group && m.values[row] > pivotTolerance {
			mixture = append(mixture, weightedColumn{basicColumn, m.values[row]})
		}
	}
	return mixture
}
