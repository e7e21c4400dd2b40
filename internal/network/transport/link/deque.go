package link

// deque is a ring buffer whose elements are addressed by a number that counts all that were ever pushed.
type deque[T any] struct {
	// elements has a length of zero or a power of two.
	elements []T
	// head is the number of the first element, and tail that of the next to be pushed.
	head, tail uint64
}

func (d *deque[T]) isEmpty() bool { return d.head == d.tail }

// get requires head <= number < tail. The result is valid until the next push.
func (d *deque[T]) get(number uint64) *T { return &d.elements[number&uint64(len(d.elements)-1)] }

func (d *deque[T]) front() *T { return d.get(d.head) }

func (d *deque[T]) push(element T) {
	if d.tail-d.head == uint64(len(d.elements)) {
		grown := deque[T]{elements: make([]T, max(2*len(d.elements), 4))}
		for number := d.head; number < d.tail; number++ {
			*grown.get(number) = *d.get(number)
		}
		d.elements = grown.elements
	}
	*d.get(d.tail) = element
	d.tail++
}

func (d *deque[T]) pop() T {
	var element T
	element, *d.front() = *d.front(), element
	d.head++
	return element
}

// removeIf keeps the order of the other elements, and changes their numbers.
func (d *deque[T]) removeIf(matches func(T) bool) {
	for range d.tail - d.head {
		if element := d.pop(); !matches(element) {
			d.push(element)
		}
	}
}
