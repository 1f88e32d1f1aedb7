//! The items of FROM.

use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, SortExpr};
use pg_query::protobuf::{Alias, JoinExpr, RangeFunction, RangeVar};
use pg_query::{Node, NodeEnum};
use waterline_scalar::{Type, bail};

use super::{Relation, VirtualColumn};
use crate::catalog::resolve_column_type;
use crate::sql::plan::{create_column, define_column, project_plan};
use crate::sql::scope::{NamedValue, Namespace, Range, VIRTUAL_COLUMN_TYPE};
use crate::sql::syntax::{expect_node, get_child, get_object_name, list_strings, refuse_node};
use crate::sql::value::Value;
use crate::sql::{Binder, Result};

/// The columns of the namespace are columns of the plan.
pub struct FromItem {
    pub plan: LogicalPlan,
    pub namespace: Namespace,
    pub ordering: Vec<SortExpr>,
}

pub fn rename_columns(columns: &mut [NamedValue], names: &[Node], table_name: &str) -> Result<()> {
    if names.len() > columns.len() {
        bail!(
            Invalid,
            "table \"{table_name}\" has {} columns available but {} columns specified",
            columns.len(),
            names.len()
        );
    }
    columns.iter_mut().zip(list_strings(names)).for_each(|(column, name)| column.name = name.to_owned());
    Ok(())
}

pub fn apply_alias(mut range: Range, alias: Option<&Alias>) -> Result<Namespace> {
    if let Some(alias) = alias {
        rename_columns(&mut range.columns, &alias.colnames, &alias.aliasname)?;
        range.path = vec![alias.aliasname.clone()];
    }
    Ok(Namespace::from_range(range))
}

impl Binder<'_> {
    pub(super) fn bind_from_clause(&mut self, nodes: &[Node]) -> Result<()> {
        let Some((first, rest)) = nodes.split_first() else { return Ok(()) };
        let mut item = self.bind_from_item(first, &[])?;
        for node in rest {
            item = self.bind_join(item, node, &JoinExpr::default(), &[])?;
        }
        let scope = self.get_scope();
        FromItem { plan: scope.plan, namespace: scope.namespace, ordering: scope.ordering } = item;
        Ok(())
    }

    /// `preceding` has the names of the earlier items of the same FROM clause. Only a function or a LATERAL subquery sees them.
    pub(super) fn bind_from_item(&mut self, node: &Node, preceding: &[&Namespace]) -> Result<FromItem> {
        self.descend_level(|binder| match &node.node {
            Some(NodeEnum::RangeVar(table)) => match binder.find_common_table(table)? {
                Some(relation) => binder.convert_to_item(relation, vec![table.relname.clone()], table.alias.as_ref()),
                None => binder.bind_table(table),
            },
            Some(NodeEnum::RangeSubselect(subquery)) if subquery.lateral => {
                bail!(Unsupported, "LATERAL as the first item of FROM or of a join")
            }
            Some(NodeEnum::RangeSubselect(subquery)) => {
                let relation =
                    binder.bind_uncorrelated_query(expect_node!(get_child(&subquery.subquery), SelectStmt))?;
                binder.convert_to_item(relation, Vec::new(), subquery.alias.as_ref())
            }
            Some(NodeEnum::RangeFunction(function)) => binder.bind_table_function(function, preceding),
            Some(NodeEnum::JoinExpr(join)) => {
                let left = binder.bind_from_item(get_child(&join.larg), preceding)?;
                binder.bind_join(left, get_child(&join.rarg), join, preceding)
            }
            Some(NodeEnum::RangeTableSample(_)) => bail!(Unsupported, "TABLESAMPLE"),
            _ => Err(refuse_node(node)),
        })
    }

    fn convert_to_item(&mut self, relation: Relation, path: Vec<String>, alias: Option<&Alias>) -> Result<FromItem> {
        let Relation { plan, columns, ordering, .. } = self.project_relation(relation)?;
        Ok(FromItem {
            plan,
            namespace: apply_alias(Range { path, columns, primary_key: Vec::new() }, alias)?,
            ordering,
        })
    }

    fn bind_table(&mut self, reference: &RangeVar) -> Result<FromItem> {
        let Some(table) = self.catalog.find_table(&reference.catalogname, &reference.schemaname, &reference.relname)
        else {
            let path =
                [&reference.catalogname, &reference.schemaname, &reference.relname].map(String::as_str).join(".");
            bail!(Invalid, "table \"{}\" does not exist, or is not visible to analytics", path.trim_start_matches('.'));
        };
        if !reference.inh {
            bail!(Unsupported, "ONLY");
        }
        let descriptor = table.descriptor.clone();
        let name = datafusion::common::TableReference::bare(descriptor.name.clone());
        let scan = LogicalPlanBuilder::scan(name, provider_as_source(table), None)?.build()?;
        let path = vec![descriptor.database.clone(), descriptor.namespace.clone(), descriptor.name.clone()];
        let mut range = Range { path, ..Range::default() };
        let mut definitions = Vec::new();
        let (mut virtual_columns, mut stored_values) = (Vec::new(), Vec::new());
        let mut scanned_columns = scan.schema().columns().into_iter();
        for (position, stored) in descriptor.columns.iter().enumerate() {
            if stored.is_dropped {
                if let Some(name) = self.catalog.find_virtual_column(&descriptor, position)? {
                    let value = Value::new(create_column(&name), VIRTUAL_COLUMN_TYPE);
                    self.type_names.insert(VIRTUAL_COLUMN_TYPE, "a virtual generated column".into());
                    definitions
                        .push(define_column(&value.expression, Value::build_null(VIRTUAL_COLUMN_TYPE).expression));
                    virtual_columns.push((value.expression.clone(), (descriptor.id, position)));
                    range.columns.push(NamedValue { name, value });
                }
                continue;
            }
            let scanned = scanned_columns.next().expect("the scan has each column that is not dropped");
            let Some(sql_type) = &stored.sql_type else {
                bail!(
                    Unsupported,
                    "table \"{}\" at a position where the type of \"{}\" was not recorded",
                    descriptor.name,
                    stored.name
                );
            };
            let value_type = match resolve_column_type(stored.column_type, sql_type) {
                // Only the labels of the statement's own database are known.
                Type::Enum(oid) if descriptor.database != self.catalog.database => Type::Opaque(oid),
                // PostgreSQL finds the operators of `citext` by the search path, and otherwise uses those of `text`.
                Type::Citext
                    if descriptor.database == self.catalog.database
                        && self.catalog.settings.search_path.find_type_oid("citext") != Some(sql_type.oid) =>
                {
                    Type::Opaque(sql_type.oid)
                }
                other => other,
            };
            let value = Value::new(create_column(&stored.name), value_type);
            self.type_names.insert(value.sql_type, sql_type.name.as_str().into());
            self.collations.register_stored_column(&value.expression, sql_type);
            let definition = match value.sql_type {
                Type::Interval => {
                    self.cast_value(Value::new(Expr::Column(scanned), Type::Text), Type::Interval)?.expression
                }
                _ => Expr::Column(scanned),
            };
            definitions.push(define_column(&value.expression, definition));
            range.primary_key.extend(sql_type.is_primary_key.then(|| value.clone()));
            stored_values.push(value.clone());
            range.columns.push(NamedValue { name: stored.name.clone(), value });
        }
        for (expression, id) in virtual_columns {
            let column = VirtualColumn { id, primary_key: range.primary_key.clone(), inputs: stored_values.clone() };
            self.virtual_columns.insert(expression, column);
        }
        let namespace = apply_alias(range, reference.alias.as_ref())?;
        Ok(FromItem { plan: project_plan(scan, definitions)?, namespace, ordering: Vec::new() })
    }

    fn bind_table_function(&mut self, function: &RangeFunction, preceding: &[&Namespace]) -> Result<FromItem> {
        let call = expect_node!(&expect_node!(&function.functions[0], List).items[0], FuncCall);
        let name = get_object_name(&call.funcname);
        if name != "generate_series" {
            bail!(Unsupported, "the function {name} in FROM");
        } else if function.ordinality || function.is_rowsfrom || !function.coldeflist.is_empty() {
            bail!(Unsupported, "WITH ORDINALITY, ROWS FROM or a column definition list");
        }
        let arguments = self.with_new_scope(|binder| {
            binder.get_scope().namespace = Namespace::concatenate_namespaces(preceding);
            binder.bind_arguments(call)
        })?;
        let (plan, value) = self.build_series(arguments)?;
        let columns =
            vec![NamedValue { name: function.alias.as_ref().map_or(&name, |alias| &alias.aliasname).clone(), value }];
        self.convert_to_item(Relation { plan, columns, ..Relation::default() }, vec![name], function.alias.as_ref())
    }
}
