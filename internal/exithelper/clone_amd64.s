#include "textflag.h"

#define SYS_read	0
#define SYS_close	3
#define SYS_clone	56
#define SYS_exit	60
#define SYS_prctl	157
#define PR_SET_NAME	15

TEXT ·cloneHelper(SB), NOSPLIT|NOFRAME, $0-40
	MOVQ	readDescriptor+8(FP), BX
	MOVQ	writeDescriptor+16(FP), R12
	MOVQ	name+24(FP), R13
	MOVQ	cloneFlags+0(FP), DI
	MOVQ	$0, SI // No new stack.
	MOVQ	$SYS_clone, AX
	SYSCALL
	TESTQ	AX, AX
	JZ	helper
	MOVQ	AX, ret+32(FP)
	RET

helper:
	MOVQ	$PR_SET_NAME, DI
	MOVQ	R13, SI
	MOVQ	$SYS_prctl, AX
	SYSCALL
	MOVQ	R12, DI
	MOVQ	$SYS_close, AX
	SYSCALL
	MOVQ	BX, DI
	MOVQ	R13, SI // Nothing writes to the pipe, so the read stores nothing.
	MOVQ	$1, DX
	MOVQ	$SYS_read, AX
	SYSCALL

exit:
	MOVQ	$0, DI
	MOVQ	$SYS_exit, AX
	SYSCALL
	JMP	exit
