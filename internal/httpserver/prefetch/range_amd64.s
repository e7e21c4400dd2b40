#include "textflag.h"

// func loadRange(start unsafe.Pointer, size uintptr)
TEXT ·loadRange(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), SI
	MOVQ size+8(FP), DI
	ADDQ SI, DI
	ANDQ $-64, SI

nextLine:
	PREFETCHT0 (SI)
	ADDQ       $64, SI
	CMPQ       SI, DI
	JCS        nextLine
	RET
