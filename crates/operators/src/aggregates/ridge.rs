//! Ridge regression. Its sums of products are exact, so the equations, and with them the fit, are the same in any order.

use std::ops::{Add, Range};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, ListArray, StructArray};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Field, Fields, Float64Type};
use datafusion::common::{Result, exec_err};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::exact::{Dyadic, Limbs, split_float};
use super::fold::{Fold, damaged_state, from_bytes, to_bytes};

/// The work for a row, and a group's memory, grow with their square.
const INPUTS_MAX: usize = 32;
/// A group keeps its rows until it has so many for each term. Its sums then take about three times what they did, so no
/// group's state is far larger than its input, and what bounds batches and spills groups holds for it too.
const KEPT_ROWS_PER_TERM: usize = 2;
/// An input has no say of its own if the earlier ones explain all but this share of its variance.
const OWN_SHARE_MIN: f64 = 1e-12;
/// An input is constant if its spread is within this share of its mean, as that of rounding is.
const ROUNDING: f64 = 4.0 * f64::EPSILON;

/// Takes `(y, inputs, penalty)`.
#[derive(Debug)]
pub struct Ridge;

#[derive(Debug)]
pub struct Rows {
    y: ScalarBuffer<f64>,
    inputs: ListArray,
    penalty: ScalarBuffer<f64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Products {
    /// The number of inputs, and the penalty.
    shape: Option<(usize, f64)>,
    has_other_shapes: bool,
    has_non_finite: bool,
    /// For each pair of 1, the inputs and y, as [`pair`] numbers them.
    sums: Vec<Limbs>,
    /// Until there are sums: the inputs and y of each row.
    rows: Vec<f64>,
}

struct Fit {
    weights: Vec<f64>,
    intercept: f64,
    error: f64,
}

/// Where a lower triangle has this cell.
fn pair(row: usize, column: usize) -> usize {
    row * (row + 1) / 2 + column
}

impl Products {
    /// Whether rows of this shape can join those that it has.
    fn takes(&mut self, shape: (usize, f64)) -> bool {
        self.has_other_shapes |= *self.shape.get_or_insert(shape) != shape;
        !self.has_other_shapes
    }

    /// `row` has finite inputs and y.
    fn add(&mut self, row: &[f64]) {
        if self.sums.is_empty() && self.rows.len() < KEPT_ROWS_PER_TERM * row.len() * row.len() {
            return self.rows.extend_from_slice(row);
        }
        self.begin_sums(row.len());
        add_products(&mut self.sums, row);
    }

    fn begin_sums(&mut self, width: usize) {
        if self.sums.is_empty() {
            self.sums.resize_with(pair(width + 1, 0), Limbs::default);
            std::mem::take(&mut self.rows).chunks(width).for_each(|row| add_products(&mut self.sums, row));
        }
    }

    fn fit(&self) -> Result<Option<Fit>> {
        let Some((inputs, penalty)) = self.shape else { return Ok(None) };
        if self.has_other_shapes {
            return exec_err!("regr_ridge needs the same penalty, and as many inputs, in each row of a group");
        }
        let unknown = Some(Fit { weights: vec![f64::NAN; inputs], intercept: f64::NAN, error: f64::NAN });
        if self.has_non_finite {
            return Ok(unknown);
        }
        if self.sums.is_empty() {
            let mut summed = self.clone();
            summed.begin_sums(inputs + 1);
            return summed.fit();
        }
        // Variables count from 0, and y is the last.
        let sum = |row: usize, column: usize| self.sums[pair(row, column)].value();
        let (count, totals) = (sum(0, 0), Vec::from_iter((0..=inputs).map(|it| sum(it + 1, 0))));
        let count_squared: Dyadic = &count * &count;
        // Each is a covariance, times the count squared.
        let exact = (0..=inputs).flat_map(|a| (0..=a).map(move |b| (a, b)));
        let exact = Vec::from_iter(exact.map(|(a, b)| &count * &sum(a + 1, b + 1) - &totals[a] * &totals[b]));
        let covariances = (0..=inputs).map(|a| Vec::from_iter((0..=a).map(|b| exact[pair(a, b)].over(&count_squared))));
        let (covariances, means) =
            (Vec::from_iter(covariances), Vec::from_iter(totals.iter().map(|it| it.over(&count))));
        let weights = solve(&covariances, &means, penalty);
        if !covariances.iter().flatten().chain(&weights).all(|it| it.is_finite()) {
            return Ok(unknown);
        }
        let intercept = weights.iter().zip(&means).fold(means[inputs], |rest, (weight, mean)| rest - weight * mean);
        let error = variance_of_misses(&exact, &weights).over(&count_squared).sqrt();
        Ok(Some(Fit { weights, intercept, error }))
    }
}

fn add_products(sums: &mut [Limbs], row: &[f64]) {
    let mut terms = [split_float(1.0); INPUTS_MAX + 2];
    terms[1..].iter_mut().zip(row).for_each(|(term, &value)| *term = split_float(value));
    for (index, a) in terms[..=row.len()].iter().enumerate() {
        for (sum, b) in sums[pair(index, 0)..].iter_mut().zip(&terms[..=index]) {
            sum.add_wide(i128::from(a.0) * i128::from(b.0), a.1 + b.1);
        }
    }
}

/// It is exact, since nearly all of y's variance may cancel.
fn variance_of_misses(covariances: &[Dyadic], weights: &[f64]) -> Dyadic {
    let factors = Vec::from_iter(weights.iter().chain(&[-1.0]).map(|&it| Dyadic::of_float(it)));
    let row = |a: usize| {
        let others = (0..a).map(|b| &factors[b] * &covariances[pair(a, b)]).fold(Dyadic::whole(0), Add::add);
        &factors[a] * &(others.clone() + others + &factors[a] * &covariances[pair(a, a)])
    };
    (0..factors.len()).map(row).fold(Dyadic::whole(0), Add::add)
}

/// Cholesky's method, on a lower triangle whose last row is y's. The penalty is a share of each input's variance.
fn solve(covariances: &[Vec<f64>], means: &[f64], penalty: f64) -> Vec<f64> {
    let (inputs, mut lower) = (covariances.len() - 1, covariances.to_vec());
    for column in 0..inputs {
        let rest = |row: &[f64], own: &[f64]| (0..column).fold(row[column], |rest, it| rest - row[it] * own[it]);
        let (own, variance) = (lower[column].clone(), covariances[column][column]);
        let own_variance = rest(&own, &own) + penalty * variance;
        let has_say = own_variance > OWN_SHARE_MIN * variance && variance.sqrt() > ROUNDING * means[column].abs();
        let pivot = if has_say { own_variance.sqrt() } else { f64::INFINITY };
        lower[column][column] = pivot;
        lower[column + 1..].iter_mut().for_each(|row| row[column] = rest(row, &own) / pivot);
    }
    let mut weights = vec![0.0; inputs];
    for own in (0..inputs).rev() {
        let rest = (own + 1..inputs).fold(lower[inputs][own], |rest, it| rest - lower[it][own] * weights[it]);
        weights[own] = rest / lower[own][own] + 0.0;
    }
    weights
}

impl Ridge {
    pub fn output_fields() -> Fields {
        let weights = Field::new("weights", DataType::new_list(DataType::Float64, true), true);
        let number = |name| Field::new(name, DataType::Float64, true);
        vec![weights, number("intercept"), number("error")].into()
    }
}

impl Fold for Ridge {
    type Values = Rows;
    type State = Products;

    fn read(&self, args: &[ArrayRef]) -> Result<Rows> {
        let (y, penalty) = (args[0].as_primitive::<Float64Type>(), args[2].as_primitive::<Float64Type>());
        let inputs = args[1].as_list::<i32>();
        if (0..inputs.len()).any(|row| inputs.is_valid(row) && inputs.value_length(row) as usize > INPUTS_MAX) {
            return exec_err!("regr_ridge takes {INPUTS_MAX} inputs at most");
        }
        if !penalty.iter().flatten().all(|it| (0.0..f64::INFINITY).contains(&it)) {
            return exec_err!("regr_ridge needs a penalty of 0 or more");
        }
        Ok(Rows { y: y.values().clone(), inputs: inputs.clone(), penalty: penalty.values().clone() })
    }

    fn add(&self, products: &mut Products, Rows { y, inputs, penalty }: &Rows, rows: Range<usize>) {
        let (items, ends) = (inputs.values().as_primitive::<Float64Type>(), inputs.value_offsets());
        let mut values = Vec::new();
        for row in rows {
            let own = ends[row] as usize..ends[row + 1] as usize;
            if own.clone().any(|it| items.is_null(it)) || !products.takes((own.len(), penalty[row] + 0.0)) {
                continue;
            }
            values.clear();
            values.extend(items.values()[own].iter().chain([&y[row]]));
            if values.iter().copied().all(f64::is_finite) {
                products.add(&values);
            } else {
                products.has_non_finite = true;
            }
        }
    }

    fn encode(&self, products: &mut Products) -> Result<Vec<u8>> {
        to_bytes(products)
    }

    fn merge(&self, products: &mut Products, encoded: &[u8]) -> Result<()> {
        let other: Products = from_bytes(encoded)?;
        let inputs = other.shape.map_or(0, |it| it.0);
        if inputs > INPUTS_MAX
            || !other.rows.len().is_multiple_of(inputs + 1)
            || !other.sums.iter().all(Limbs::is_plausible)
        {
            return Err(damaged_state());
        }
        products.has_other_shapes |= other.has_other_shapes;
        products.has_non_finite |= other.has_non_finite;
        if other.shape.is_some_and(|shape| products.takes(shape)) {
            other.rows.chunks(inputs + 1).for_each(|row| products.add(row));
            if !other.sums.is_empty() {
                products.begin_sums(inputs + 1);
            }
            products.sums.iter_mut().zip(&other.sums).for_each(|(sum, other)| sum.merge(other));
        }
        Ok(())
    }

    fn finish(&self, states: &mut [Products]) -> Result<ArrayRef> {
        let fits: Vec<_> = states.iter().map(Products::fit).try_collect()?;
        let known = |value: f64| Some(if value.is_nan() { f64::NAN } else { value + 0.0 });
        let weights = fits.iter().map(|fit| Some(fit.as_ref()?.weights.iter().copied().map(known)));
        let numbers = |of: fn(&Fit) -> f64| -> ArrayRef {
            Arc::new(Float64Array::from_iter(fits.iter().map(|fit| known(of(fit.as_ref()?)))))
        };
        let weights = Arc::new(ListArray::from_iter_primitive::<Float64Type, _, _>(weights));
        let (parts, nulls) =
            (vec![weights, numbers(|it| it.intercept), numbers(|it| it.error)], fits.iter().map(Option::is_some));
        Ok(Arc::new(StructArray::try_new(Self::output_fields(), parts, Some(nulls.collect()))?))
    }

    fn heap_bytes(&self, products: &Products) -> usize {
        let sums = products.sums.iter().map(|it| size_of::<Limbs>() + it.heap_bytes());
        products.rows.capacity() * size_of::<f64>() + sums.sum::<usize>()
    }
}
