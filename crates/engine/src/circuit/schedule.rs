//! Orders a circuit's operations, so that independent gates come in batches which fill the garbler's registers.

use std::cmp::Reverse;

use blindnotary_mpc::gate::{MAX_BATCH, WIDEST};

use super::{Gate, Op};

/// How many later gates are tried for a batch's free lanes. One that runs far too soon would hold a register.
const WINDOW: usize = 32;

/// The order of the operations, and the lengths of the batches. Gates of one height are independent.
pub(super) fn schedule(ops: &[Op<usize>]) -> (Vec<usize>, Vec<usize>) {
    let is_gate = |position: usize| matches!(ops[position], Op::Gate(_));
    let mut heights = vec![0; ops.len()];
    raise_operands(ops, &mut heights);
    let mut gates: Vec<usize> = (0..ops.len()).filter(|&op| is_gate(op)).collect();
    gates.sort_by_key(|&gate| Reverse(heights[gate]));

    // Each height's free lanes go to the next gates whose operands are ready.
    let mut next = 0;
    while let Some(height) = gates.get(next).map(|&gate| heights[gate]) {
        let first = next;
        next += gates[next..].iter().take_while(|&&gate| heights[gate] == height).count();
        let window = next..gates.len().min(next + WINDOW);
        for later in window {
            if (next - first) % WIDEST != 0 && is_ready(ops, &heights, gates[later], height) {
                heights[gates[later]] = height;
                gates[next..=later].rotate_right(1);
                next += 1;
            }
        }
    }
    raise_operands(ops, &mut heights);

    let mut order: Vec<usize> = (0..ops.len()).collect();
    order.sort_by_key(|&position| {
        let wraps = matches!(ops[position], Op::Gate(Gate::Wrapping(..)));
        (Reverse(heights[position]), !is_gate(position), wraps)
    });
    let levels = gates.chunk_by(|&a, &b| heights[a] == heights[b]);
    (order, levels.flat_map(|level| level.chunks(MAX_BATCH)).map(<[_]>::len).collect())
}

/// Makes each operation as high as those that use it, and higher than such a gate. The highest run first.
fn raise_operands(ops: &[Op<usize>], heights: &mut [usize]) {
    for (position, op) in ops.iter().enumerate().rev() {
        let least = heights[position] + usize::from(matches!(op, Op::Gate(_)));
        op.map(|operand| heights[operand] = heights[operand].max(least));
    }
}

/// Whether every gate that an operation needs is above this height.
fn is_ready(ops: &[Op<usize>], heights: &[usize], position: usize, height: usize) -> bool {
    let mut is_all = true;
    ops[position].map(|operand| {
        let is_linear = !matches!(ops[operand], Op::Gate(_));
        is_all =
            is_all && (heights[operand] > height || is_linear && is_ready(ops, heights, operand, height));
    });
    is_all
}
