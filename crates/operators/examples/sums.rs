//! Ways to sum floats: their speed, the size of their state, and how many answers they give in 20 orders.

use std::sync::Arc;
use std::time::Instant;

use arrow::array::{ArrayRef, Float64Array};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::ScalarValue;
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::Column;
use itertools::Itertools;
use rand::prelude::*;

/// Gives the sum and the bytes of its state.
type Summer = fn(&Float64Array) -> (f64, usize);

fn plain(values: &Float64Array) -> (f64, usize) {
    (arrow::compute::sum(values).unwrap_or(0.0), 8)
}

fn compensated(values: &Float64Array) -> (f64, usize) {
    let (mut sum, mut lost) = (0.0, 0.0);
    for &value in values.values() {
        let error;
        (sum, error) = two_sum(sum, value);
        lost += error;
    }
    (sum + lost, 16)
}

fn two_sum(a: f64, b: f64) -> (f64, f64) {
    let sum = a + b;
    let of_b = sum - a;
    (sum, (a - (sum - of_b)) + (b - of_b))
}

/// Floats that do not overlap, whose sum is exact.
fn expansion(values: &Float64Array) -> (f64, usize) {
    let mut parts: Vec<f64> = Vec::new();
    for &value in values.values() {
        let mut carried = value;
        parts.retain_mut(|part| {
            (carried, *part) = two_sum(carried, *part);
            *part != 0.0
        });
        parts.push(carried);
    }
    (limbs(&Float64Array::from(parts.clone())).0, 8 * parts.len())
}

fn limbs(values: &Float64Array) -> (f64, usize) {
    let sum = xorcast_operators::aggregate_functions().into_iter().find(|function| function.name() == "sum").unwrap();
    let schema = Arc::new(Schema::new(vec![Field::new("x", DataType::Float64, true)]));
    let call = AggregateExprBuilder::new(sum, vec![Arc::new(Column::new("x", 0))]).schema(schema).alias("sum");
    let mut accumulator = call.build().unwrap().create_accumulator().unwrap();
    accumulator.update_batch(&[Arc::new(values.clone()) as ArrayRef]).unwrap();
    match (accumulator.evaluate().unwrap(), &accumulator.state().unwrap()[..]) {
        (ScalarValue::Float64(Some(sum)), [ScalarValue::Binary(Some(state))]) => (sum, state.len()),
        other => panic!("{other:?}"),
    }
}

fn main() {
    let rng = &mut StdRng::seed_from_u64(1);
    let readings = (0..1_000_000).map(|_| f64::from(rng.random_range(-3_000..50_000)) / 1e3).collect_vec();
    let wide = (0..500_000).map(|_| rng.random::<f64>() * 10_f64.powi(rng.random_range(-20..20))).collect_vec();
    let cancelling = wide.iter().flat_map(|&value| [value, -value]).chain([1.0]).collect_vec();
    let summers: [(&str, Summer); 4] =
        [("plain", plain), ("compensated", compensated), ("expansion", expansion), ("limbs", limbs)];
    for (data, mut values) in [("readings", readings), ("cancelling", cancelling)] {
        for (name, summer) in summers {
            let (mut answers, mut best_ns, mut bytes) = (vec![], f64::MAX, 0);
            for _ in 0..20 {
                values.shuffle(rng);
                let (array, start) = (Float64Array::from(values.clone()), Instant::now());
                let sum;
                (sum, bytes) = summer(&array);
                best_ns = best_ns.min(start.elapsed().as_nanos() as f64 / values.len() as f64);
                answers.push(sum.to_bits());
            }
            println!("{data} {name}: {best_ns:.1} ns, {bytes} bytes, {} answers", answers.iter().unique().count());
        }
    }
}
