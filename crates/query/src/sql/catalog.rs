//! All that SQL can reach: the job's tables, and a fixed set of functions.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use datafusion::catalog::TableFunctionArgs;
use datafusion::common::config::ConfigOptions;
use datafusion::common::{DFSchema, Result, TableReference, plan_datafusion_err, plan_err};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};
use datafusion::logical_expr::planner::{ContextProvider, ExprPlanner, RelationPlanner, TypePlanner};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{AggregateUDF, Expr, HigherOrderUDF, ScalarUDF, TableSource, WindowUDF};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::prelude::SessionConfig;
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use xorcast_model::engine::{Source, schedule_behind};
use xorcast_table::Table;

use super::kernel::Kernel;
use super::planner::Planner;
use super::{bounds, lists, names, own_window, stars, time, unify, uniqueness, using, using_joins};
use crate::leaf::{Leaf, Origin};

/// Functions that the rewriting of the text calls, or that the planner replaces.
const RESPELLED: [Kernel; 15] = [
    super::postgres::rounding::MEAN,
    time::zones::TO_INSTANT,
    super::postgres::NUMERIC,
    super::postgres::NUMERIC_LIST,
    super::postgres::WITH_PLACES,
    super::postgres::SURE_DIGITS,
    names::COLUMN,
    names::NAMED,
    stars::REPLACES,
    using::OWN_OR_OUTER,
    unify::TYPED,
    lists::ANY,
    time::ROUND,
    own_window::START,
    own_window::END,
];

/// It holds no tables and no data, so all jobs share it.
pub static SESSION: LazyLock<SessionState> = LazyLock::new(|| {
    let mut config = SessionConfig::new().with_target_partitions(1).with_create_default_catalog_and_schema(false);
    let options = config.options_mut();
    options.sql_parser.parse_float_as_decimal = true;
    options.sql_parser.map_string_types_to_utf8view = false;
    options.sql_parser.default_null_ordering = "nulls_last".into();
    options.sql_parser.enable_subquery_sort_elimination = false;
    options.execution.skip_physical_aggregate_schema_check = true;
    options.execution.sort_spill_reservation_bytes = 1 << 20;
    // Each side of a union would get a sort of its own, and each sort that much memory.
    options.optimizer.repartition_sorts = false;
    options.optimizer.enable_leaf_expression_pushdown = false;
    options.optimizer.enable_dynamic_filter_pushdown = false;
    config = config.set_str("datafusion.execution.time_zone", "UTC");
    let mut state = SessionStateBuilder::new()
        .with_config(config)
        .with_default_features()
        .with_physical_optimizer_rules(super::physical::physical_rules())
        .build();
    for function in xorcast_operators::aggregate_functions().into_iter().chain(super::picks::functions()) {
        state.register_udaf(function).expect("a session accepts any function");
    }
    for function in super::functions::portable_maths().chain(time::functions()) {
        state.register_udf(Arc::new(function)).expect("a session accepts any function");
    }
    state
});

pub struct Catalog<'a> {
    tables: &'a [Table],
    /// A recursive query checks that no NULL can reach a NOT NULL column, and shuffled rows carry no such promise.
    all_nullable: bool,
    used: RefCell<BTreeMap<&'a str, &'a Table>>,
    planners: Vec<Arc<dyn ExprPlanner>>,
    relations: [Arc<dyn RelationPlanner>; 2],
}

impl<'a> Catalog<'a> {
    /// The tables that the query named, by name.
    pub fn used(self) -> Vec<&'a Table> {
        self.used.into_inner().into_values().collect()
    }

    pub fn new(tables: &'a [Table], all_nullable: bool, planner: Planner) -> Self {
        let ours: Arc<dyn ExprPlanner> = Arc::new(planner);
        Self {
            tables,
            all_nullable,
            used: RefCell::default(),
            planners: [ours].into_iter().chain(SESSION.expr_planners().iter().cloned()).collect(),
            relations: [Arc::new(uniqueness::Forget), Arc::new(using_joins::Planner)],
        }
    }
}

impl ContextProvider for Catalog<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        // PostgreSQL's clients may name its default schema.
        let whole_name = if name.schema() == Some("public") { name.table().into() } else { name.to_vec().join(".") };
        let is_named = |table: &&Table| table.name().to_lowercase() == whole_name;
        let Some(table) = self.tables.iter().find(is_named) else {
            if schedule_behind(&whole_name).is_some() {
                return plan_err!("there is no table {name}, since no schedule has that name: see SHOW TABLES");
            }
            let known = self.tables.iter().map(Table::name).join(", ");
            return plan_err!("there is no table {name}; the tables are: {known}");
        };
        if let Some(twin) = self.tables.iter().filter(is_named).find(|it| it.name() != table.name()) {
            let (one, other) = (table.name(), twin.name());
            return plan_err!("SQL cannot tell the tables {one:?} and {other:?} apart: drop one of them");
        }
        self.used.borrow_mut().insert(table.name(), table);
        let lower = |field: &FieldRef| {
            Field::new(field.name().to_lowercase(), field.data_type().clone(), field.is_nullable() || self.all_nullable)
        };
        let schema = Arc::new(Schema::new(table.schema().fields().iter().map(lower).collect_vec()));
        let origin = Origin::Stored(Source::Table(table.name().to_owned()));
        Ok(Arc::new(Leaf { origin, schema, made_of_dates: table.made_of_dates() }))
    }

    fn get_table_function_source(&self, name: &str, args: Vec<Expr>) -> Result<Arc<dyn TableSource>> {
        // A series has its bounds behind its name.
        let name = &*name.trim_matches('"').split(' ').next().unwrap_or_default().to_lowercase();
        let function = SESSION.table_functions().get(name).filter(|_| matches!(name, "generate_series" | "range"));
        let function = function.ok_or_else(|| plan_datafusion_err!("there is no table function {name}"))?;
        let simplifier = ExprSimplifier::new(SimplifyContext::default());
        let fold = |arg| simplifier.simplify(simplifier.coerce(arg, &DFSchema::empty())?);
        let args: Vec<Expr> = args.into_iter().map(fold).try_collect()?;
        Ok(provider_as_source(function.create_table_provider_with_args(TableFunctionArgs::new(&args, &*SESSION))?))
    }

    fn create_cte_work_table(&self, name: &str, schema: SchemaRef) -> Result<Arc<dyn TableSource>> {
        Ok(provider_as_source(Arc::new(CteWorkTable::new(name, schema))))
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        &self.planners
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        &self.relations
    }

    fn get_type_planner(&self) -> Option<Arc<dyn TypePlanner>> {
        Some(Arc::new(TypesOfTables))
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        let respelled =
            || RESPELLED.into_iter().find(|kernel| kernel.name == name).map(|kernel| Arc::new(kernel.udf()));
        SESSION.scalar_functions().get(name).filter(|it| bounds::is_offered(it.name())).cloned().or_else(respelled)
    }

    fn get_higher_order_meta(&self, _: &str) -> Option<Arc<HigherOrderUDF>> {
        None
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        SESSION.aggregate_functions().get(name).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        SESSION.window_functions().get(name).cloned()
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        SESSION.config_options()
    }

    fn udf_names(&self) -> Vec<String> {
        SESSION
            .scalar_functions()
            .keys()
            .filter(|name| self.get_function_meta(name).is_some())
            .cloned()
            .sorted()
            .collect()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udaf_names(&self) -> Vec<String> {
        SESSION.aggregate_functions().keys().cloned().sorted().collect()
    }

    fn udwf_names(&self) -> Vec<String> {
        SESSION.window_functions().keys().cloned().sorted().collect()
    }
}

/// Gives type names the meaning that they have in a table.
#[derive(Debug)]
struct TypesOfTables;

impl TypePlanner for TypesOfTables {
    fn plan_type_field(&self, sql_type: &ast::DataType) -> Result<Option<FieldRef>> {
        use ast::DataType::{Datetime, Decimal, Numeric, Time, Timestamp};
        use ast::TimezoneInfo::{Tz, WithTimeZone};
        let data_type = match sql_type {
            Timestamp(None, Tz | WithTimeZone) => time::timestamp_in_utc(),
            Time(None, ast::TimezoneInfo::None | ast::TimezoneInfo::WithoutTimeZone) => {
                DataType::Time64(TimeUnit::Microsecond)
            }
            Timestamp(None, _) | Datetime(None) => DataType::Timestamp(TimeUnit::Microsecond, None),
            Decimal(ast::ExactNumberInfo::None) | Numeric(ast::ExactNumberInfo::None) => DataType::Decimal128(18, 3),
            _ => return Ok(None),
        };
        Ok(Some(Arc::new(Field::new("", data_type, true))))
    }
}
