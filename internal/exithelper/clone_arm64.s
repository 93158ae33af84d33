#include "textflag.h"

#define SYS_close	57
#define SYS_read	63
#define SYS_exit	93
#define SYS_prctl	167
#define SYS_clone	220
#define PR_SET_NAME	15

TEXT ·cloneHelper(SB), NOSPLIT|NOFRAME, $0-40
	MOVD	readDescriptor+8(FP), R9
	MOVD	writeDescriptor+16(FP), R10
	MOVD	name+24(FP), R11
	MOVD	cloneFlags+0(FP), R0
	MOVD	$0, R1 // No new stack.
	MOVD	$SYS_clone, R8
	SVC
	CBZ	R0, helper
	MOVD	R0, ret+32(FP)
	RET

helper:
	MOVD	$PR_SET_NAME, R0
	MOVD	R11, R1
	MOVD	$SYS_prctl, R8
	SVC
	MOVD	R10, R0
	MOVD	$SYS_close, R8
	SVC
	MOVD	R9, R0
	MOVD	R11, R1 // Nothing writes to the pipe, so the read stores nothing.
	MOVD	$1, R2
	MOVD	$SYS_read, R8
	SVC

exit:
	MOVD	$0, R0
	MOVD	$SYS_exit, R8
	SVC
	B	exit
